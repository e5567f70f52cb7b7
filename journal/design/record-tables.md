# Records in tables of our own

## The problem

RocksDB alone took 35 of the 108 µs of a commit on saturated nodes, where the floor of everything is 16. In a profile of the night on
60 nodes, storage took 212 µs a commit: 87 in seeks, of which the memtable's skip list was the largest part, 26 in the scrub, 18 in
steps of iterators, 15 in filling the memtable and 15 in flushes and compactions. Almost none of that is data moving. It is a general
engine's code, run cold, and a crossing into native code for every key and value.

The floor of a read is one filter line for each sorted run, one line of an index and one block: about 3 µs with its system call.
The floor of a write is an append, a share of a sort, and a copy for each merge: about 0.5 µs a record.

## Options

| Option | Finding |
| --- | --- |
| Drain the write buffer every 8 s | Landed first (888af05), and then replaced. An earlier trial gave 7.5 µs in place of 18 to 26. On `night.json` the collector still forced a drain for each scan: 22 µs a commit in all |
| RocksDB's options: `HyperClockCache`, smaller blocks, compacting a calm store | Not tried again; see [row-cache.md](row-cache.md). The profile of a seek is flat, and its largest part, the skip list, is a seventh |
| A log on the disk for each fork, with a hash index | Not built. It needs an index entry in memory for each of a night's 85 million rows, a checkpoint of that index, cleaning, and a second, ordered form for diff, sync, splits and parents. It does nothing for `main`, whose reads are the largest cost |
| A large hash-indexed buffer, ingested into RocksDB as files | Not built. Java has no atomic ingestion into several columns, and seeks, steps and compactions would stay |
| **A hash-indexed log in memory, and then tiers of tables indexed by position** | Built, for all layers alike |

What made the last one small enough to write:

- Keys start with a hashed position, so a table's index is an array of numbers that can be searched by interpolation, and a filter has one entry for an entity.
- The list of tables is one value in RocksDB, written with the other columns' changes. Atomicity across columns, and a manifest that survives crashes, come free.
- A tier is a list of *pieces* of tables. Erasing a fork cuts pieces, so there are no range tombstones. A step of a merge cuts its inputs and adds one piece,
  so it may stop anywhere and needs room for one table. Reclaiming a shard, rewriting a dead table and the migration are that same step.
- The log can be read in order, in sorted segments. No reader drains it, so `settle` and the overlay with its limits went, and an idle store never wakes.

Blocks are read with `pread`, not from a mapping. A page fault in Java code holds up every safepoint, and mapped data would count as resident.
The index and filter are mapped, so that memory stays bounded and a start reads nothing. Since a mapped page can change under a running node, each line has its own checksum.
They have since moved to [a cache of the node's own](index-cache.md).

## The store alone

One thread wrote 7.2 million records of 600,000 entities, and then 6 million edits to 75 forks (Zipf), with a flush every 600,000. Both builds ran at the same time on
six cores of a very busy machine, from the page cache. Times are processor time in µs. The harness is not in the repository.

| | RocksDB | Tables | With interpolation and prefetching |
| --- | --- | --- | --- |
| Read an entity of `main` | 13.4 | 7.7; 7.4 | 7.7 |
| The same after 3 ms of sleep | 142 | 50; 57 | 55 |
| Read an entity of a fork | 19.6 | 10.3; 13.6 | 10.9 |
| Write a record, in all threads | 2.56 | 1.81; 1.96 | 1.62 |
| A record of a long scan | 0.48 | 0.09; 0.06 | 0.08 |
| MiB for `main`; for the forks | 110; 159 | 133; 224 | The same |

Interpolation halved the index's share of a read (19% to 10% of the samples), which is lost in the noise of the whole. `pread` is now 45% of a read.
Prefetching 16 changes at a time took 29% off writing a log out.

**Records take 20 to 40% more room**, with values that compress well. LZ4 would need a library and about a microsecond for each block read (estimated), and
records are 3% of the customer's data.

## On nodes

Old and new ran at the same time, each on three nodes and three cores of one machine, because that machine's speed drifted by 30% between runs. It was too
small for the limits on latency, which most runs missed. The figures are µs of server time for a commit.

| Workload | RocksDB | Tables | Edit p99, ms |
| --- | --- | --- | --- |
| `night.json` at 9,000 a second, while sizes still sorted on the lanes | 291, and it refused 9,334 | 265 | 758; 104 |
| `night.json` at 7,000, with 300 bytes of content, sides swapped | 341 | 276 | 461; 208 |
| `real-night.json` at 3,500, with 400,000 entities | 598 | 591 | 73; 48 |
| `packed.json` at 3,000, with a saturated client | 426 | 454 | 1,237; 831 |
| `packed.json` at 2,500, with 16 clients and 100,000 entities | 551 | 529 | 23; 66 |
| The same, sides swapped | 459 | 436 | 36; 20 |

The third and fourth show no gain, and I did not profile them. In the last two the worse p99 stayed with the side of the machine. In the third the tables wrote 4,164 bytes a commit against 1,867; in the first two, 12% and 41% less than RocksDB.
A pass of the collector took a third less time in the first two.

Huge pages for the row cache then gave 254 against 262, and with the sides swapped 271 against 292.

In the first pair's profiles, storage and the row cache took 98 µs before and 51 after. The row cache and its filter are now 22 of those, nearly all in misses of the processor's caches.

The migration moved 13.2 million records in 9.9 s. Killed four times on the way, it left the same records.

## What went wrong

- **The first run in turn showed no gain, 183 µs against 184, and a worse p99.** The drift may have hidden some, but there were three faults:
  - Writing a log out compared every key with each of about a hundred erased ranges: 2.9 µs a commit. It now remembers where the next range starts.
  - While the disk was in use, a lane asked the kernel about every line of an index: 24 µs a read in place of 8. It now asks about a whole index five times a second.
  - Lanes ask for their shards' sizes all the time, and the answer sorted the log, on the lane. It now comes from 512 samples.
- `main` first seemed to take 257 MiB. Merged tables were waiting for a flush that an idle store never made.
- The scrub was bounded to a fiftieth of a core, which I would have called nothing. On 60 nodes that rest it was 26 µs a commit. At a five-hundredth its thread fell from 2.0% of a core to 0.2%.

## Not done

- The row cache and `LayerFilter` stay. A row from the cache costs 1 µs and from a table 8, and the tables' filters would cost a probe for each tier where the layer's costs one.
- Pruning still deletes versions by key. A merge could drop them for nothing, but replicas would then differ; see [pruning.md](pruning.md).
- Back-pressure, a long run and data larger than memory [came later](store-upkeep.md).
