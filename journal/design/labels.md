# Labels are catalog rows that wake nobody

## The problem

Nothing said which of 3,000 scenarios had finished, or with which parameters. Parameters had to be an entity, which a merge then brought to `main`, and the nightly sync sent whatever there was at 06:00.
Labels must be set with the fork in one step, and found for all branches at once. But every node hears of every change to the catalog, and 3,000 scenarios will each set one during the night.

## Where they live

| Option | Verdict |
| --- | --- |
| Records in the branch's own layer | Costs other nodes nothing. But a fork writes no record, so they cannot be set in its step; a selection asks every shard; and merge, diff, digest and forks must all learn to skip them |
| A field of the branch's row | Each change would conflict with whatever reads that row, wake those who watch branches, and leave 4 kB parsed in every node's cache |
| Rows that only the catalog's members hold | No traffic. But updates run on a node's copy, copies are compared by a digest of all rows, and a lost catalog is revived from a copy, which would lose all labels |
| **A table of their own, whose changes end no poll** | Built |

The first three were rejected on paper.

A node's poll waits up to 2 s for news, and a change that touches only labels and receipts is no news (`StoredCatalog.urgentVersion`). It travels in the answer that was due anyway.
So the number of messages, and of catalog versions that a node sees, does not depend on the rate of labels. In return a node's copy may lack a label for seconds, so every call that shows one refreshes first.
That is why `GetBranch`, which every scenario calls and which the copy answers, has no labels, and `wet.labels` is a call. A value from the time of the look-up would be stale without a sign once a worker process had set one.

Rows are kept as bytes, since 4 kB of short labels takes over 100 kB as a parsed map. All labels may take a sixteenth of the heap, and the list of recent changes, which was bounded only by its length, now by a thirty-second too.

Selection is done by the client, on a listing with labels. A filter in the request would be ignored by a node of an earlier release, and `branch delete '*' -l state=failed` would then delete everything. Such a node lists no labels, so nothing matches.

## A copy that says "done" must be done

A sync chooses its stamp and then plans from the catalog. With the labels of that later moment, a mirror could say `done` and lack the last commit. So a plan carries the labels from *before* its stamp (`SentLabels`), at the cost of one more refresh.
They ride in the run, and in a backup in the manifest. Earlier releases ignore the field.

## Figures

Eight nodes on a busy machine, 3,000 forks, each labelled once within 15 s. Processor time of a node in 18 s, without the compiler's, in two rounds:

| | A node that only hears of them (mean of five) | A follower of the catalog | The leader, which was also the clients' node |
| --- | --- | --- | --- |
| No labels | 289, 251 ms | 0.3 s | 0.5 s |
| 4 bytes each | 345, 265 ms | 3.1, 3.0 s | 8.4, 7.6 s |
| 4 kB each | 459, 419 ms | 2.7, 3.1 s | 9.6, 10.5 s |

So 1,000 nodes would spend about 35 core-seconds on a night's short labels and 170 on the longest, while the night may use 100 cores. That is a product, and no run of that size: the 31 relays each send all bytes 32 times, 390 MB at worst.
In the simulation, over 100 changes in 20 s leave the number of polls below 1.5 times that of an idle cluster (`LabelsTest`).

With 4 kB on each of 3,000 forks: `fork_many` 0.85 s, a selection 0.25 s, a first sync 11 s and 12 MB.

## How it is checked

`LabelsTest` plays forks, rights, rebases, deletions, merges, syncs directly and by files, a relay and a restore against a model, with crashes, pauses and splits on every third seed. 100 seeds passed.
