# Rows in place, flat entries and less merging

All three were built, timed and taken out again. They are in commit `87993312`.

## The problem

The plan for a cheaper commit had three steps left that profiles had only priced. It expected 10 to 15 µs from rows that are read and changed in place,
6 to 10 from flat entries and [packets](flat-work.md), and up to 10 from less sorting and merging in the store. Whole runs scatter by 20 µs, so each step needed a clock of its own.

## Method

The old and the new way took turns of one second in the same processes, and the lanes added up the time of just that step. Steps of over 0.5 ms were left out, as having lost their core.
The load was `packed.json` on three nodes and 12 EPYC cores, for 40 s that began 30 to 50 s after its start. A commit cost 185 and 203 µs in all. Both runs passed their checks, but missed the limits on latency while other clusters loaded data on the same disk. A third was cut short.

## Rows changed in place

A write copies its row out of the cache, makes a second copy with the new record, and puts that back. `RowEdit` instead finds the record in the cache's own memory and moves only what lies behind it.
A row that has outgrown its slack goes the old way.

| | Copied | In place |
| --- | --- | --- |
| µs a record, in the second run | 1.19 | 1.15 |
| In the first, whose count also covers part of the loading | 0.83 | 0.59 |

A commit writes 2.1 records, so that is 0.1 to 0.5 µs. The time goes to finding the row, which both ways must do. Reads still copy their row, since a reply outlives the cache's lock.

## Flat entries

`FlatEntry` is one buffer. The leader appends each commit to it from the request, with no `Command` or `Commit`. The same bytes go to the log and the peers, and every replica applies them from there.
Prepares, decisions and commits with content stay protobuf inside it.

| µs a commit, in two runs | Protobuf | Flat |
| --- | --- | --- |
| Appending and encoding | 1.14; 1.27 | 0.55; 0.61 |
| From the entry to the store's batch, on the leader | 1.19; 1.26 | 1.33; 1.31 |
| The same on each follower | 1.70; 1.66 | 1.50; 1.46 |
| **On all three** | **5.7; 5.9** | **4.9; 4.8** |

The leader loses a little, because it used to apply the objects that it had kept. The gain is 0.5% of a packed commit, for a second format of the log that could never be dropped.

## Less sorting and merging

Merges come minutes apart on a node, so the store ran alone. One thread wrote 10 million commits of two props to 64 forks, which is half an hour of `packed.json`, and waited for the merges.
After every 20 it read one entity. The harness is not in the repository.

| µs on one replica, in two runs | Sorting and writing, a commit | Merging, a commit | A read |
| --- | --- | --- | --- |
| **Four tiers are merged at a time** | 0.98; 0.96 | 0.54; 0.52 | 2.2; 2.1 |
| Eight | 0.93; 0.91 | 0.34; 0.35 | 2.4; 2.2 |
| Four, and the buffer is sorted once, not in segments | 0.94; 0.89 | 0.55; 0.51 | 2.1; 2.0 |

Eight tiers would save 0.7 µs on three replicas, and slow every read that misses the row cache. With one sort, a lane's first scan would have to sort a whole buffer.

## The wrong guess

Together the three gain about 2 µs, where the plan had up to 35 with the packets. It had credited each change with most of its stage. But a stage's time is spread over all of its code, and the copy or the encoding is a small part.
On nodes the store's threads take 14 µs, three times what the records take here. The rest, presumably content and the shards' journals in RocksDB, was not divided further.
