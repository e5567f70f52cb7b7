# The store: RocksDB without its own log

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
