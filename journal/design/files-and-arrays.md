# Files and arrays

## The problem

A modeler's trial on 200 forks found three things. A file of 200 MB was refused, and by hand took 24 commits. An append to 30 years of hours stored 1 to 2 MB. One reach's hydrograph read 511 MB for 19 kB.
Cutting values into chunks is easy. The hard part is that merges decide record by record, and the collector takes whatever no link reaches.

## Where chunks live

Only the last option was built. The others were rejected from the code, and have no numbers.

| Option | Verdict |
| --- | --- |
| Records of the owner | They would merge and go with it for free. But an entity lies on one shard, and a commit of over 64 MiB would need a stage |
| An entity for each position, changed in place | A chunk would conflict as content does. But no commit could hold a large write, and a file would merge into one that neither side had |
| A list of hashes in the owner's content | A file conflicts whole for free. But the collector cannot see the list, and an array could not merge by chunk |
| That, with links for the collector | Links merge as a set, apart from the list. One side removes a link that the preferred side's list still needs. With a key for each version the loser's links leak, and a later merge can still remove the winner's |
| **Chunks that never change, named by their bytes, and links that are the only record of where each belongs** | Forks, sync, backup, quotas and collection needed no change. The merge has to learn one rule |

A slot's link has to be found among a million. A link type for each slot would do that, but fill every listing of types. Links sort by target before key, so the chunk's id starts with a hash of its slot instead.
The price is that equal bytes are shared only within one slot: across versions, forks and stores, but not after a shift.

Metadata lies in props, so one read opens a store. Listing a group would still read every link, to find keys outside all arrays. A flag says whether there can be any.

## The rule

**An array merges by chunk if its metadata is the same on both sides, and otherwise comes whole from one side.** Every chunk of the result then comes from a side that has the result's metadata, whatever the base was.
A file is an array of one slot whose metadata has its hash, so it conflicts whole. **A chunk is a value**: never compared or deleted, and copied with the first link to it.

| First idea | What was wrong |
| --- | --- |
| Chunks merge as other entities do | A pick of the last commit lacks the uploads, and sees chunks that the target has "deleted". A revert of the uploads deletes a chunk that another file has since linked |
| Each array is decided alone | One side appends to `q` and `time`, and the other edits `q` or adds `h`. Each array is whole, and xarray refuses the dataset. Clients now store each array's named lengths, and arrays that disagree all come from the preferred side |
| All arrays whose metadata differs go together | Simpler, but two forks that each add a variable would conflict |
| The client removes a slot's old link | Two weak writers each remove the same one, and the slot has two. The node now replaces it at the commit, as it plans a `put` |
| A prop with a sum of each array's chunks, for diffs | Every writer would change it, so writers of different regions would conflict. Diffs count the links instead |

Consolidated metadata is off, since it is a second copy that a merge would leave wrong.

## Uploads

| Option | Verdict |
| --- | --- |
| A kept entity that links to the upload | Leaks if the program dies, unless the nodes learn to expire it |
| Touching the chunks now and then | Rests on a timer, and writes for as long as the program idles |
| **An open transaction** | The fence already defers whatever is flagged after a writer's snapshot, and a transaction already ends with its client. A file's writer opens another if the node is lost |

If no hold exists for a while and the chunks are past retention, the last commit fails, since links never dangle. So safety does not rest on the hold.
The log leaves uploads out. The node marks them itself and checks each chunk's hash, so that nobody can hide a change that way. That takes 0.5 s of a core for each GB.

## What the tests found

`FileHistoryTest` plays edits, merges, picks, reverts, resets and rebases beside collection, syncs, restores and crashes, against plain maps. While stores stayed kept, its only finding was that a rebase counted chunks as entities.
Stores that were released, collected and made again under the same id broke four rules that are right for ordinary links:

| Shown as | Cause | Now |
| --- | --- | --- |
| Two chunks in a slot | Remains of an earlier store's links passed for the later one's. Probably a merge had hidden its header under a new stamp; the two seeds were not traced further | Sweeps and merges clear them, as they do an earlier body |
| An array with chunks missing | A revived entity does not get links that the source has only as remains | Slots are exempt, since they are decided already |
| A chunk missing, or a refused merge, in 2 of 64 further seeds | A merge ignores the remains of an id that was used again | A chunk that is made again is the same chunk, so its remains always count |
| Found by reading: metadata without its chunks | A `put` on remains shows merges the old props, but not the old links | It creates a collected store anew |

Zarr's own tests found that a strong transaction which read its own upload conflicted with it. Chunks never change, so only the link to one counts as read.

## Measured

`scripts/time-files` takes the figures. Three nodes and the client shared three cores of a machine that other work kept busy, so times vary by half. The data is random, and does not compress.
SeaweedFS 4.18 had three volume servers, a filer, three copies and `curl`, on as many cores but not in the same run.

| | Before | Now | Aim |
| --- | --- | --- | --- |
| One reach's hydrograph in 200 forks, ten reads in two runs | 4.1 s, 511 MB | 0.24 to 0.57 s, for 200 chunks of 25 kB | 0.5 s |
| Opening those 200 stores first | | 0.35 to 0.96 s | |
| An append to 30 years of hours | 1 to 2 MB | One chunk; 3 kB with the metadata | One chunk |
| 1,000 MiB in, on nodes that have just started | Refused | 20, 23 and 25 s | |
| The same, later | | 9.8 to 15.5 s from Python; 15 and 17 s by `file put` | Twice SeaweedFS's time, which was 8.3 and 15.2 s with `fsync`, and 6.8 s without |
| 1,000 MiB out | | 2.8 to 4.3 s from Python, with a checksum; 2.2 and 2.9 s by `file get`, with its start | Twice 1.2 s |

So warm nodes meet the aim for writing and cold ones do not, reading misses it by a fifth to three quarters, and the hydrograph meets it only once the dataset is open.
Python spends 1.4 to 2 s of processor time on each GB that it reads. Requests of 4 MiB took 3.6 s, probably in page faults on larger buffers, and eight threads cost more than three.

## What stands in the way

- A write passes the log, the write buffer and a pack on each replica, in fresh arrays of 1 MiB. In a profile of 29.5 core-seconds for one GB in and out, the compilers took 5, writing packs 3.5, the log's writes and syncs 2, and allocating and clearing such arrays over 6. Sending chunks as parcels would save the log's copy and most of those.
- A range read unpacks its whole chunk, or a whole plain content, although packs have a table of blocks.
- A merge reads all slots of a store that the source has changed, and not only the changed ones.
- Opening many branches' stores asks each branch for each chunk of a coordinate, to prove that they agree.
- Queries without a label see chunks.
