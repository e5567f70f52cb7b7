# The store: RocksDB without its own log

> Partly replaced. The graph's records and the sorting buffer have given way to [tables of our own](record-tables.md). RocksDB still keeps content and metadata in this way.

## The problem

A commit is durable once the Raft log is synced. RocksDB's write-ahead log would write every byte a
second time. Without it, a crash loses the write buffers, and the three columns (records, content,
and the rest, which has each replica's applied index) could come back from different moments.

## The choice

No write-ahead log, and atomic flushes. After a crash the store is as it was after some whole
batch, and the logs replay from the applied indexes in that state. `RocksStoreTest` overflows one
column's buffer many times while another barely fills, and checks that they come back in step.

The price: the fullest column makes all three flush, so the others write small files; and the Raft
log can be cut only behind a flush.

The graph column has since moved to [tables of its own](record-tables.md), which also replaced the buffer described next.

## Sorting writes before RocksDB sees them

Inserting into RocksDB's skip list took 13.6% of the nodes' CPU at 77,000 commits/s, 1.9 µs a record, and all of
it on the lanes. The time was in cache misses: on these machines a chase through 8 MB takes up to 150 ns a step.

| Option | Finding |
| --- | --- |
| Smaller write buffers in RocksDB | Measured earlier: half the cost of a put, and as much more in compaction |
| Its hash and vector memtables | By their documentation, a scan in key order copies and sorts all of one. The collector scans all the time. Not tried |
| Our own files, ingested | The Java API has no atomic ingestion into several columns, which recovery rests on. Not tried |
| Followers that put off applying | A leader's cache miss would have to apply the backlog on its lane. Not tried |
| **A buffer in Java, drained sorted** | 3.1% in the first profile, 5 to 8% in later ones at 100,000 commits/s, and off the lanes |

The buffer chains changes by position, so a read of one entity merges a few of them over RocksDB's cursor. A scan
that would have to merge thousands drains the buffer instead.

Four things went wrong on the way.

- The collector opens a cursor for each page, so it drained the buffer many times a second, and the sorting gained
  little: its workers spent 4.5% of the CPU on inserts. It now settles the store once and reads what RocksDB has.
- Arenas were made anew, on the guess that G1 frees large arrays at once. It does not once an old object points
  to them, and marking ran every few seconds, for 6% of the CPU in a small heap. Two arenas now take turns.
- Scans of one position had a prefix filter but no upper bound. A seek that found nothing then walked over every
  cleared range beyond it. After 3,000 branches were erased, single seeks stalled lanes for 20 ms, and the rate
  search fell from 76,000 to 30,000 commits/s. A watchdog that printed the stack of slow lane tasks found it.
- Pruning deletes thousands of a hot entity's versions in a second. A read of it then passed the limit of 4,096 changes, and drained
  the buffer on its lane: a stall of 100 to 175 ms, three to six times in 40 s. A read of one position now gathers up to 32,768, and
  only wakes the drainer.

Iterators for such scans are kept between writes, since making one was a third of a seek. Compactions no longer
move old content (1.5% of the CPU); it is repacked only when 35% of it is dead.

## Smaller choices

None of these was measured against its alternative; the reasons are from how RocksDB works.

- A batch is serialized in Java, in RocksDB's log format, and crosses into native code once.
- The record column's filters hold the eight-byte position, not the whole key. Keys end in a stamp
  that a reader does not know, so a whole-key filter would never be asked. A scan within one
  position uses the filters; any other scan seeks in total order, with an upper bound.
- Content of 512 bytes or more goes to blob files, which compaction does not usually rewrite. Their
  size cannot be asked by key range, so a range is given its share of the column's keys.
- A cursor asks for the iterator's status whenever it ends. RocksDB reports a failed checksum by
  ending the iteration, which would otherwise read as "no more links".

## Repacking content

The first repacking was one compaction of all content. With two background jobs RocksDB has one slot for
compactions, so level 0 of the graph filled up behind it, and no old blob file went before the end.
It now runs in steps of a sixteenth, with a third job, and looks at the free space before each.

On one core, with 1,885 MiB of content, 40% of it dead, and a writer that flushes every 300 KB; three runs of each, in turn:

| | Slowest write | Batches written meanwhile | Peak size | Size afterwards | Time |
| --- | --- | --- | --- | --- | --- |
| One compaction | 1,607 to 2,875 ms | 515 to 520 | 1.60 times | 1,130 MiB | 5.2 to 8.2 s |
| In steps | 36 to 66 ms | 2,952 to 3,186 | 1.04 times | 1,230 MiB | 7.3 to 7.9 s |

Each step rewrites the content's tables as well, so a step moves at least as many bytes as those have. RocksDB can
only empty the oldest files, not the deadest. Its own forced collection of blobs was not tried, since
it needs ordinary compactions to move blobs again.
