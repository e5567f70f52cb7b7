# The log of commits is read from the shards' journals

**Problem.** Nothing said who had rerouted a reach, or why. A shard's journal had each commit's stamp and author, but not its branch, and pooled the positions of a whole log entry.
The log had to include links, survive splits, cost the night 3% at most, and a page had to cost what it shows.

## Options

Only the chosen one was built, so the costs of the others are reasoned and not measured.

| Option | Why not, or what it costs |
| --- | --- |
| A row for each commit, by layer and stamp | A further write to RocksDB on three replicas for every commit, which the journal was made to avoid |
| A row for each layer and log entry | The same, since a fork of the night commits 68 times a second and its shard logs 250 entries |
| Each commit points to its layer's last | Cheap backwards. A watch and `until=` would need an index as well |
| The journal alone | A page of a quiet branch reads a day of its busy neighbours |
| **The journal, and an empty row for each layer and second with commits** | Chosen. One row for about 70 commits of the night. A commit that is shown costs at most a second of the journal |

## Decisions

- **The rows hold no state.** Writing one twice is harmless, so a replica recovers nothing for them after a start or a snapshot. A row names two seconds, that of the stamps and that of the records, because a decision may be logged long after its stamp.
- **The journal stays with the parent at a split.** Readers ask the parents too, as those of outcomes do. A parent was kept for retention already.
- **A commit lists its keys, up to 128 KiB on a shard.** Positions alone would make one new link of a hub cost a scan of the hub. The limit lets an import's commits in. Larger ones are found by a diff.
- **`id=` reads the entity's own versions** for their stamps. Filtering the log would cost all of the branch's commits.
- **A watch is the log read forwards, and nodes keep nothing for it.** Its cursor is a stamp, which moves also while nothing is committed. It polls with reads at the clock: a barrier would add a log entry to every shard each time.
  It holds no pin, so a forgotten watcher cannot fill the disks.
- **A log that may lack commits refuses an explicit start.** That covers retention, a restore, and the records of 0.3.2, which name no layer.

## What it costs

The night on 18 nodes of one machine with 32 cores, 6,156 commits a second, in three alternating runs of 20 s after 50 s of warming up:

| | Without (e6070432) | With (866d9f66) |
| --- | --- | --- |
| Processor time for a commit | 709, 696 and 652 µs | 686, 704 and 694 µs |
| Bytes written for a commit | 4,819, 3,446 and 3,277 | 5,105, 5,084 and 5,101 |

The medians are equal and the means 1.3% apart, but the runs scatter by more than 3%. The bytes are not explained: the index adds some tens for each record on each replica, and one run without it wrote nearly as much.

Profiles of the night can show what whole runs cannot. `CommitIndexer`, with the writing of the whole journal record, had 489 of 90,340 samples on 600 nodes (73555714), or 0.54%, and 4 of 1,854 on six local nodes (868c2b09).
All calls into RocksDB, which stores the journal among other things, had 2.1% and 1.2%. Even their sum is under 3%. It leaves out RocksDB's own threads.

The calls, from Python, with three nodes and the client on four heavily shared cores, 100,000 entities and 10,000 commits:

| Call | Median | Worst |
| --- | --- | --- |
| The last 20 commits; the same of a quiet fork | 27 ms; 15 ms | 88 ms; 37 ms |
| All 10,148 commits | 0.33 s | 0.37 s |
| `id=` of a reach; of `root`, with 100,000 links | 22 ms; 220 ms | 34 ms; 271 ms |
| The changes of a commit of 1 entity; of 2,000 | 16 ms; 50 ms | 68 ms; 91 ms |
| A watch catches up 10,000 commits with their changes | 0.92 s | One run |
| From a commit to its watcher | 37 ms | 95 ms |

A watch asks every shard of its branch each time. That has not been timed on hundreds of shards.

Reading `.changes` of every commit in a log took a diff for each. The Python client now fetches those of 50 neighbours as a watch would. For 1,000 small commits, in three alternating runs, that took 1.1, 0.87 and 0.87 s instead of 15.3, 12.8 and 10.5.
Whoever wants only the newest commit's changes pays for all 50: 46 to 65 ms, the log included. Java's client still takes a diff for each.
