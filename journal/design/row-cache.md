# One row cache, outside the heap

> Partly replaced. The cache remains, but behind it RocksDB has given way to [tables of our own](record-tables.md), and the last section's limits to [one budget](heap-budget.md).

## The problem

Each leader kept its rows on the heap, in an equal share of a sixth of it, with the hashes of the rows that it had
dropped. When those hashes filled half of the share, it forgot everything, for good. From then on every first read of an
entity was a seek, although a fork has never written most of them. Followers, bulk loads and late reads each had a cache of their own.

## How it was measured

A night takes hours to get there, so one thread drove a replica's cache and a real `RocksStore`, with a heap of
256 MiB and no network or log. A *step* is a commit's check, one read of an entity, and the write, on 75 forks (Zipf 0.8)
over 4 billion ids (Zipf 0.99). The *cold reads* are of one entity with its three outgoing links at a fixed stamp, out of 2 million, with the
files in the page cache. Times are the thread's CPU. Old and new ran side by side on 7 cores of a busy machine, but for
seed 1, where they ran apart. The harness is not in the repository.

| 4 million steps, seeds 1 / 2 / 3 | Before (336a61a) | After |
| --- | --- | --- |
| µs a step, first fifth | 3.9 / 4.4 / 3.1 | 5.0 / 5.9 / 4.2 |
| µs a step, last fifth | 111 / 116 / 90 | 8.6 / 8.8 / 7.9 |
| p99 of a step in the last fifth, µs | 1,428 / 1,481 / 1,177 | 63 / 68 / 60 |

| Inherited reads, seeds 2 / 3 | Before | After |
| --- | --- | --- |
| µs, uniform | 20.9 / 15.7 | 20.3 / 18.8 |
| µs, Zipf 0.99 | 17.3 / 9.7 | 8.1 / 8.6 |

So the collapse is gone, a young night pays a third more for a step, and a read that misses is no cheaper. The cost still
rises with the data, since rows that were evicted are read again.

On three real nodes with heaps of 512 MiB, at 7,000 commits a second for 70 s, one run each made 1,534 commits per core-second before
and 1,550 after. Both missed the latency limits while the compiler took a third of the CPU, and the new build refused 4,412
requests in its first 10 s, where the old one refused none. Keeping rows exact rose from 0.5% of the CPU to 1.8%, half of it in
misses of the processor's cache on the index. No run of real nodes was long enough to reach the old collapse.

## Options

| Option | Finding |
| --- | --- |
| An append-only log for fork layers, with an index off the heap | **Not built, and not measured here.** Snapshots, splits, diff, sync and the collector all need key order, and it needs a migration |
| A column of whole rows, for point look-ups | Not built. Getting one record of a cold entity took 12 µs where the seek and its steps took 20, so it could save 40% of a miss at most, for a second write of every record and a new format |
| **RocksDB as it is, behind one cache and a filter** | The stored format is unchanged |
| RocksDB's own filters for entities never written | One probe for each file, and only while those filters are in its cache |
| One Bloom filter for each layer, or a chain of growing ones | A layer's size is not known beforehand, and neither could be evicted in part |
| **A filter in pages, by range of positions** | The store is ordered by hash, so a page is rebuilt from one short scan. Pages live in the cache, and reads that find nothing pay for their rebuilding |

Rows are edited in place, with a quarter of slack. Appended anew at each write, a few hot rows would push the rest out of the ring.
Long rows stay on the heap, in chunks. The recent past also remains, now one for each lane.

## What was wrong in RocksDB's settings

With the new cache, a tenth of the CPU still went into reading whole filter blocks from files again and again. Its block cache had
many small shards, and a file's filter was one block. With 16 shards and partitioned filters and indexes, the last fifth fell from
13.5 µs a step to 9.1; the same change also made the cache ask its filter first. Partitions of 4 KiB made a cold read 27 µs, and 16 KiB 20.

| Tried, and not kept | Finding |
| --- | --- |
| `HyperClockCache` | 22.7 µs for a cold read, against 21.1 |
| Compactions that reads trigger | 22 µs against 33 on a store that nobody wrote to. On a busy one, a threshold that low would compact level 0 after every flush (estimated) |

## Followers and compaction

A follower's store costs about 4 µs a commit in all threads. In a profile, 40% of that was compaction, 30% the write buffer and the memtable, and 11% flushes.
No setting was worth its risk, so this is unchanged. These are single runs of 36 million commits, which left 2.5 GB.

| | µs a commit |
| --- | --- |
| Levels, as today | 3.9 |
| Universal compaction, which needs twice the disk at times | 3.6 |
| Levels that grow fourfold | 4.1 |
| A file for each layer | 3.8 |

A packed node's store is many times larger, and has more levels. That was not measured.

## Keeping lanes off the disk

RocksDB can refuse a read that its block cache cannot serve, but cannot tell the page cache from the disk, and a hand-over
costs more than a read from the page cache. Timing the reads would mistake a busy processor for a disk. So the store asks the kernel
whether the process has read from a disk lately, and only then refuses. For a commit the worker only warms the caches, and the lane
reads again, so no row is ever installed that a write has overtaken.

Three nodes with `--store-mib 24` took 600 commits a second on uniform ids, with content in a tenth of the reads, while their files
were dropped from the page cache every second for 28 s. One run each, on shared cores, with the kernel asked every 50 ms (now 200):

| | Read from the disk by lanes | By workers |
| --- | --- | --- |
| Before | 154 MiB | 141 MiB |
| After | 0.3 MiB | 290 MiB |

A lane can still wait: in the 200 ms after a quiet spell, for a row of over its size limit in a commit's checks, and for the records and guards of a
staged commit. While the disk is in use, a hit in the page cache is handed over too.

## The memory budget

Fixed shares that add up would have cut each limit to a third, and with it the largest traversal. Requests, replies, large edits
and traversals therefore keep their limits and also draw on one common part of the heap. I first set a quarter of the heap aside for the JVM itself.
A node with a heap of 320 MiB then held about 300 MiB beyond its heap and caches, so the allowance is now mostly fixed.
