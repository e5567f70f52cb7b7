# Indexes that the kernel cannot take back

**Problem.** The tables' indexes and filters were mapped. With them paged out every 50 ms, three nodes' lanes took 1,515 major faults in 20 s, and the edit p99 went from 20 to 56 ms.
A table trusted one look at the kernel for 200 ms. A fault also reads megabytes around the page, and one on a worker holds up the next safepoint, and so the lanes.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| `mlock` | An ordinary user may lock 8 MiB here, and a node of the real size has 170 MB of them |
| Ask the kernel before each line | Triples the cost of a look-up, still leaves a race, and workers would still fault |
| Copy each table's lines as it opens | Up to 4% of the tables, with no bound, and a start would read them all. With a bound, old large tables would keep new hot ones out |
| A direct-mapped cache of lines, validated by their checksums | No lock or tag, but lines would collide even when all of them fit |
| **A cache of 4 KiB pages outside the heap** | Bounded, filled on use, and one path whether or not all fits |

It takes a sixteenth of `--store-mib` from RocksDB's block cache, which has had no records since they got [tables of their own](record-tables.md). A line's checksum is verified as its page comes in, no longer at each look-up.
A reader takes no lock: it reads a word, and then checks that the page still has the same filling of the same frame. The mapping is kept only to ask the kernel what it has.

## Measured

One store of a million entities in 290 MB and three tiers, uniform keys, on a saturated machine. The harness is not in the repository.
Times are the thread's processor time with all files in the page cache, over nine rounds in three runs. The counts are of one run of 2,000 look-ups, with the files paged out and dropped after every 100.

| | Mapped | The cache, with room for all | With room for about a third |
| --- | --- | --- | --- |
| An entity that is there, µs: median, worst | 7.0, 10.3 | 7.4, 8.8 | 17.7, 24.4 |
| One that is not | 1.3, 1.6 | 1.4, 1.6 | 1.3, 1.7 |
| Major faults of the lane; of its worker | 44; 76 | 0; 0 | 0; 0 |
| Read from the disk by the lane; by its worker, MiB | 221; 391 | 0; 11 | 0.3; 28 |

So a store whose tables are nine times its memory pays 10 µs more for a row that is not cached, if the machine has room for them all the same. A node that sizes itself
outgrows the cache only once its tables take about half of the machine's memory, and soon after that it reads blocks from the disk, at 100 µs each.

Three real nodes with 150,000 entities and 400 commits a second had no major fault on a lane: cached, with blocks dropped, with content, or with the mappings paged out too.

## The kernel's read-ahead

With only the blocks dropped, workers read 4.4 times the bytes that they asked for, and 4.7 with the cache alone. I blamed the read-ahead for all of it. But a block of 1,750 bytes lies on 1.4 pages, which alone makes 3.3.
The rest came when two neighbouring blocks were read, which the kernel takes for a scan: such pairs cost 3.8 times their bytes, and 1.8 with `POSIX_FADV_RANDOM`.

Java gives no descriptor, so `TableFile` opens and reads through the C library. A read of 64 KiB or more asks for the next 256 KiB, so that scans still overlap with the disk; no cold scan was timed.
On the three nodes the workers then read 2.8 times what they asked for, in one run. With the mappings paged out too they read 2.3 times, against 25 for the mapped tables, whose lanes took 682 major faults and read 1.5 GB.
The state with content gave no figure: the machine was overloaded with both builds. Look-ups of single blocks stay at 3.2. From the page cache one took 7.2 to 11.8 µs, beside 8.5 to 11.6 for the mapped tables, which is within this machine's noise.

## What is left

Damage to an index was since [found and repaired on real processes](content-packs.md#measured). The figures above were not taken again.
For up to 200 ms after a quiet spell a lane may still wait for a block or a page in `pread`, [as before](row-cache.md#keeping-lanes-off-the-disk). `RWF_NOWAIT` would end that, but not every file system has it.
Compactions and the scrub pass through the cache, and so evict pages when it is too small.
