# A flush that overlapped another could return before its data was on disk

**Found by** `TieredRecordsTest.randomHistoriesWithCrashesMatchTheModel`, which failed once on a busy machine. A model traced it. It was not seen on real processes.

**How it showed.** After a crash, the stored layout named a table that was gone, so the store did not open. A table is deleted only after a flush has made a layout without it durable. The log is trimmed on the same trust.

**Cause.** With atomic flushes, RocksDB waits for each family until a certain buffer is written. In the source that was read, it lists the families in one order and the buffers' numbers in that of a hash map, so they can be paired wrongly.
A family with a high number then passes for done at once, and one with a low number is done when an earlier flush ends.

**Fix.** `TieredRecords` flushes again until no family has a full buffer left. Flushes take turns, so that they cannot keep each other going. A copy of the store is flushed in the same way first.

**Considered.** Taking turns alone is not enough, since RocksDB also begins flushes by itself. Flushing one family at a time would end their atomicity.

**Cost.** A flush may wait for another, or run twice. That was not timed.

**Test.** `OverlappingFlushesTest`, which failed without the fix.
