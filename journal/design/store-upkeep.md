# Back-pressure, paced compactions and faster repair

## The problem

A long night's edit p99 tripled in 21 minutes, erasing 30 old forks caused 70,000 refusals, and a lost node was refilled at 15 to 54 MB/s.
A full write buffer blocked its lane, heartbeats included, and nothing slowed writers when merges fell behind.

Each figure below is one run. All but the repairs are from four cores of a very busy machine, shared by three nodes and the generator.

## Back-pressure

| Option | Verdict |
| --- | --- |
| The leader refuses commits when its own store is behind | Not built. A slow follower would pile up its log without limit |
| Followers drop appends | Not built. Each drop costs half a second until the leader asks again |
| A store that is behind acts as a slow disk: its replicas apply and sync nothing | Kept. The rules for slow disks and for overload then do the rest |

My first version skipped a member's whole second half of a turn. A deposed leader then never told its state machine, whose commits waited for ever. Its test found that. Back-pressure is tested on the replicas and on the write buffer,
but was not provoked on whole nodes.

## Why the p99 grows

`packed.json` ran for 13 minutes at 8,000 commits a second on one leader, with a retention of four minutes.

| | Start | Later |
| --- | --- | --- |
| Merging tiers, µs a commit on all replicas | 3.0 | Up to 12.4 |
| RocksDB's compactions | 1.1 | Up to 8.0 |
| Requests and applying on the leader's lane | 58 | 69 |

Merges grow with the data and come in bursts, on all replicas at once. On shared cores they compete with the lane, which is my explanation of the p99. They now run for 2 ms in every 8 while the store takes commits.
A low thread priority was not tried: such a thread can hold RocksDB's lock while a lane waits for it. Replicas are not staggered, since three paced merges take less than one free one did.

| Median of the periods' edit p99, ms, for each 132 s | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 40 | 55 | 64 | 52 | 66 | 69 |
| Paced, and with a cheaper request path | 33 | 48 | 43 | 50 | See below | |

That is 1.5 times, where the aim is 1.25. The machine's load differed too much to credit the pace with anything.

Erasing 640 MB of old forks beside 3,300 commits a second took about 25 s. Nothing was refused, but the p99 went from about 27 ms to between 36 and 148. I have no like run without the pace.
Space now comes back more slowly on a busy node, and `Reclaimer` rests in proportion too.

## Data beyond memory

No limit on memory was at hand. Instead a script dropped the stores' files from the page cache every second, which leaves the mapped indexes.

| Load on one leader | Edit p99 before | Meanwhile |
| --- | --- | --- |
| 3,300 commits a second, with a row cache of 8 MiB | 13 to 27 ms | 33 to 166 ms, and nothing refused |
| 8,000, at the end of the long run | About 55 ms | 2 to 3 s, and 223,000 refused in two minutes |

These are all edits, also those that need a read. In the second row the lane had 78% of a core and the workers 39%. A lane then asks the kernel about each block and hands the read over, and six workers wait for the disk. That is not mended.

## Repair

One of three nodes on 12 quiet cores came back empty. The time is from the first snapshot's start to the end of the sixth, and sizes are on disk. The content compresses to half.

| Data | Before | With the first three changes | With all |
| --- | --- | --- | --- |
| Content, 1.5 GB (3.0 GB in the last column) | 16 MB/s | 68 | 112 |
| Small records, 0.6 GB | 20 | 37 | |

1. The cap holds only while the node's log is busy, and is otherwise 16 times as high.
2. The sender reads one chunk ahead.
3. With ample room, the receiver neither measures nor deflates its chunks.
4. It writes one chunk while it fetches the next.
5. The store uses one RocksDB batch again. Growing a new one took 60% of the loading thread.

The aim of 200 MB/s is missed. While two copies run they make about 150 MB/s on disk, or 300 before compression, and the steward leaves 2.5 s between copies.
Each copy is spooled and only then loaded, by one thread for the node. More than two senders would need larger copysets, since only two other nodes have the data. Repair beside a night was not measured.
[Six copies at once](../measurements/bulk-jobs.md#repair) later made it 1.8 times as fast.
