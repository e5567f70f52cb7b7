# Fewer wake-ups, packets and syncs

## The problem

Syncs, Raft, peers' sockets, and sleeping and waking were 40% of the night. Counters in a throwaway build gave these events a second, on 18 nodes at 6,156 commits a second.
The last column is a node that only holds `main`, from a run of 9 nodes with the same load for each.

| | All 18 nodes | A packed leader | A thin node |
| --- | --- | --- | --- |
| Turns of the data lane; of those, after a tick's sleep | 7,713; 4,388 | 613; 441 | 120; 0 |
| Log syncs | 1,694 | 180 | 38 |
| Entries with commits; spread entries, mostly for forks | 1,159; 100 | 344; 6 | 5; 6 |
| Frames of calls | 9,904 | 1,543 | 45 |
| Frames of entries and their acknowledgements | 1,948 | 228 | 42 |
| Frames of heartbeats, rounds and their answers | 879 | 97 | 27 |

A sync took its thread 240 µs and four wake-ups. On a file system without a journal it writes the inode too. A third of the peers' packets drew a bare acknowledgement.

## What was changed

Switches were turned every 5 s in the same processes, three times each. The cost is µs a commit on the data lanes and sync threads of all 18 nodes. It fell as the compiler went on, so compare within a column.
Each row includes those above it. Edits still made remote reads then.

| Beat of 6 ms | µs | Median edit, ms |
| --- | --- | --- |
| Before | 607; 620; 611 | 11.2 |
| The beat comes last in its turn | 633; 620; 608 | 10.6 |
| Lanes that only serve peers tick from 2,000 calls a second, and every millisecond | 629; 595; 609 | 9.8 |
| Peers' packets leave before clients' answers, and those leave once in a turn | 611; 582; 572 | 9.4 |
| Streaming forks close their stamp outside the log | 628; 559; 554 | 9.3 |
| The third replica gets up to 64 KiB at once, not seven entries | 606; 553; 538 | 9.2 |

The first three buy latency, and latency buys a longer beat. The beat's timer used to run before the fibers that the same tick had woken, so their commits waited a whole beat.
And a lane that served misses ticked together with its callers, so each answer took two ticks.

With the image, on another machine:

| | µs | Median edit; strong transaction |
| --- | --- | --- |
| Beat of 6 ms | 371; 377; 353; 306; 316 | 7.1; 11.2 |
| **Beat of 8 ms** | 338; 336; 322; 307; 295 | 8.0; 12.2 |
| That, and followers sync on their lanes | 326; 329; 298; 287; 294 | 8.1; 12.0 |
| That beat, with three ticks in it instead of four | 333; 320; 295; 297; 300 | 8.5; 14.4 |
| That beat, with a tick of 4 ms | 332; 330; 279; 274; 288 | 10.3; 17.5 |

Syncing on the lane gains 4%, and a slow disk would then stop heartbeats. The last two rows take too much from strong transactions, whose p99 is the first to miss its limit across machines.

## Forks

Each fork of `main` made every shard log an entry and sync it three times. The stamp nearly always lies under the ceiling, which already binds every later leader. So a leader with nothing to log now only sends
its followers the stamp and its last index, and runs one round of heartbeats. The [earlier promise](../bugs/sync/streamed-forks-unreadable.md) failed because it did not tell the followers.

A fork that follows no other within a second still gets its entry. The promise is not stored, so a replica that restarts knows it only from the next entry, within a second.
A shard with about one commit a second gains least, since its ceiling is only 250 ms ahead. A longer one would slow its failover.

## Thrift on busy machines

An entry was late after 10 ms, and a late one brought all followers and an announcement of every commit for 250 ms. That triples the packets when machines are short of time.
The limit now follows what the fastest majority takes, up to 30 ms, and commits are not announced. The leaders of a lane also share one order of followers, so that they share a sync.
Neither was timed: on a quiet machine thrift paused only twice a second in the whole cluster.

## Not built

| Idea | Why not |
| --- | --- |
| Flat appends | Parsing and encoding Raft's packets are 1.5% of the night in two profiles |
| Asynchronous writes with `O_DSYNC` | On a disk without FUA, I expect the flush only to move to a kernel worker, out of the process's account |
| No tick between heartbeats | Four cheap wake-ups of 120 |
| Rounds for strong reads that ride on the beat | About 12 µs by estimate, for 4 ms on each strong read |
| Fewer bare acknowledgements | TCP acknowledges an answer that no request follows soon |
| A slower scrub | It takes 5 µs, and a real store's pass takes a day already |
