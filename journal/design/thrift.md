# What a quiet entry costs

## The problem

On the night, 410 commits a second on 60 shards of `main` cost some 5 ms each, against a floor of about 750 µs. Only a busy group was thrifty. A quiet one paid in full.

| For one entry | Before | Now | Floor |
| --- | --- | --- | --- |
| Packets | 6 | 2 | 2 |
| Syncs | 3 | 2 | 2 |
| Wake-ups of lanes and sync threads, without those inside a sync | 13 | 7 | 3 |
| Entries of a commit on two shards | 4 | 2, if other entries follow within 250 ms | 2 |

These are counted from the code. The third member adds one batch for each heartbeat in which it lacks anything.

## Trials

The machine's speed drifted by a factor of two within minutes, so few timings can be trusted. Clusters that ran side by side are marked. Each figure is one run.

| Change | Result | |
| --- | --- | --- |
| Quiet groups are thrifty, commits are not announced, decisions ride | Side by side, 21 edits a second on three shards of `main`: the lanes' wake-ups fell from 523 to 438 a second and the sync threads' from 337 to 258, the CPU of both from 14.9 to 13.7% of a core. That includes the benchmark's checks, whose forks are spread, and the next row. The three were not measured apart | Kept |
| Whole pages, and `O_DIRECT` up to 64 KiB | Side by side on `packed.json`, against whole pages alone: sync threads 18.0 to 16.2% of a core, and 3,180 to 2,810 wake-ups. Larger batches stay in the cache, since they are the ones that are read back | Kept |
| Eight entries in flight, not two | 16 waiting clients, in turn: 2,796 to 3,275 and 3,985 to 5,802 commits a second | Kept |
| A lane queues its next sync behind the one under way | 3,275 to 7,182, and 5,802 to 5,573. The first pair is mostly drift, so the gain is not shown. Its timing also had one seed of `PackingTest` put two packed leaders on one copyset, whose cause is not known | Taken out; it is 3bd438e3 |
| A leader keeps an entry in memory until all followers that keep up have been sent it | No more reads of the log for the third member. Not timed | Kept |
| A strong read's round asks only the prompt follower | Two packets for four. Not timed | Kept |
| A follower syncs on its lane | One client's edit took 3.39 times its read, against 3.45. With 16 and 128 clients it was slower. And a disk that hangs would stop the lane | Dropped |
| No gathering at all, to see whether `Pace` slows clients that wait | 363 against 364 commits a second with one client, and the same p99 of 8.6 ms. With 16 the p99 of reads stayed at 6 ms | It does not |

Flat frames between nodes were not tried.

The watch for a late follower would have cost a quiet leader one more wake-up for each entry. So a lane now drops a timeout that is no longer needed before it sleeps.

## What broke

Three parts had counted on a decision being applied within moments.

- A mark reads whatever the store has, and missed commits from just before it. It now has the leader apply its decisions first.
- A read at a time of day takes a commit's time from the entry with its decision, if its stamp is ahead of the clock. Such a decision does not wait.
- Followers counted how long a prepare had waited, but might now apply it only after their election. One failover took 2,003 ms. A prepare that is first seen goes by its stamp, and a new leader looks at once.

A follower that meets an undecided prepare no longer waits for it, but sends the reader to the leader.

Choosing the follower that is furthest on does not work in a quiet group, where all are level before each entry. They now stand in a line, and one that is late goes to its end.

## Flat appends

Flat log entries, appends and acknowledgements were estimated to save 6 to 10 µs of a packed commit. With [flat sessions](flat-sessions.md) and a beat of 6 ms, one profile of `packed.json` on a busy machine had 315 µs a commit.
Raft's own code took 21 of them, and its messages' building, encoding and parsing 4. So they were not built. Sending to clients took 45, and the sync threads 36.
