# Counting memory at the doors

## The problem

Every round found new ways to end a node, and each was mended where it showed. This time models, testing independently, found ten at once. All had one shape: the heap guard logged "requests account for 0",
because a handler or a table had been added and nobody had remembered to count it. Three of the catalog's 76 tables had a limit, each in a unit of its own, and unary calls had no account at all.

## Calls

| Option | Verdict |
| --- | --- |
| A gate of a few places for each listing | Not tried. It is one more thing to remember, and it bounds the number of calls, not their size |
| An ordinary, waiting account in every call's deadline | Rejected on reading. Merges, diffs and syncs open accounts of their own. Once one of a call's accounts is first in line, the other waits behind it until its patience ends |
| An overdrawing account in every deadline | Built, and dropped. It never waits, but it keeps the largest read that it has covered until the call ends. A merge's call read a content of 16 MiB and then waited for the large merge that it had started, which waited for those 48 MiB (`LargeEntityMemoryTest`) |
| **An account in every deadline that holds only what handlers reserve, and a weighing of each read-only reply** | Chosen |

Reads in any handler now count toward the call's size, so the guard can stop it, and they never wait. A reply is weighed after it is built, by `Footprint`, which counts the length-delimited fields of its bytes and needs no schema.
That is late, but a lane builds one reply at a time. What killed nodes was hundreds of finished replies that waited for their turn to be sent, so the account lasts until the calling fiber has the reply, not until the handler returns.
A reply without room is dropped and built again. It polls for room and keeps out of the line, or its handler's own accounts would wait behind it.

The door cannot see what a handler holds *while it waits*. Those that hold something for each branch reserve it by an estimate: usage, globs, forks, plans and arriving chunks. That much still has to be remembered.

The night's small reads and commits go through sessions, which this does not touch. A unary call costs one more object, and a read-only reply of over 1 KiB one more serialization.

## The catalog

One sum of weights is kept with each edition of the catalog, and an update is judged once its body has run, by its net growth. So a move or a replacement needs no special case, and an overfull catalog can shrink.

The hard part was the reserve. The old limit allowed a branch for each 8 KiB of heap, but a backup adds a pin for each branch, four backups are kept, the log of backups lists each branch 32 times, and a plan takes about 5 KiB for each while it is made.
That is more than 8 KiB, so the old limit could not be backed up on any heap. A branch now counts as 7.1 KB against 9/32 of the heap, one for each 25 KB. The reserve goes with the name, so that a deleted branch is as cheap as before. That proved wrong for [deleted ancestors](../bugs/overload/backup-of-deleted-ancestors.md), which now keep theirs.

| Option for labels | Verdict |
| --- | --- |
| Carry them as bytes in runs and manifests | The best end, as a short label grows from 12 bytes to about 120. But it changes the chunk format and the public messages, and a partner of 0.6.0 would drop them without a word. Not done |
| Count them at their parsed size in the catalog, always | A second sync of a full cluster would be refused, since each arriving run has the labels again |
| **Count their bytes as stored, and the rest as reserve** | Chosen. Arriving runs live in that reserve |

Which tables are *refused* is still a list, in `Draft`. Refusing by default would stop recovery and deletions in a full catalog, which is worse than what it prevents. All tables are *counted*.

The catalog is not in the heap's budget. If it were, a full one would use up the quarter that large requests share, and all of them would go one at a time.

## What only real nodes showed

The first version passed the simulation and all reproductions. Three real nodes of 192 MiB, filled with forks to the new limit (10,080 then), lost one in the fifth backup.
Class histograms showed that the weights at rest were right, about 5.3 KB for a branch after five backups. The rest was transient, and had two causes:

- The end of a backup changes three rows for each branch. That was more than the 20,000 recent changes that a node keeps, so every node fetched the whole catalog after every backup. It now keeps half as many changes as there are rows.
- A whole catalog was adopted as new rows, while running calls still held the former edition: 250,000 row objects for 80,000 rows, where two copies explain 160,000. `CatalogSnapshot.withOnly` now shares the rows that are the same.

The reserve for a name also went from 4.5 to 6 KB, since a plan that is repeated or abandoned keeps its pins for a day. Five backups and four exports of a full cluster then ran without a refusal, and 72 MB of heap were live after the backups, against 87.

The next run raised the guard's alarm in `partner forget`, the very command that the refusal advises: it removed 67,000 pins in one update. `PartnerForgetting` now decides in one update, and removes the rest in batches.

## What is left

A plan is still one message, and a restore one request. Both are drawn, and the limit keeps them within what one request may have, but they are not paged. So labels, rules and tags have a second limit, 64 MiB of text, which no heap raises.
The branches themselves have none: by estimate the plan of some 300,000, which takes a heap of 6 GiB, is more than a client accepts in one message. Such a cluster must be backed up in parts, by globs.
