# Some jobs hold memory that the budget does not count (open)

**Found by** a model, reading the code.

**How it shows.** It has not shown since [resets were bounded](reset-exhausts-heap.md).

**Cause.** These jobs read on `Account.UNMETERED`, so only their number bounds [what they hold](../../design/outside-the-budget.md).

**Partly fixed.** Collection counts the pages that it holds, in `SpanReading`, and merges count their spools and later steps.

**What is left,** by reading. No fix is in yet.

| Place | What it holds | What a fix needs |
| --- | --- | --- |
| `LargeDelete` | It pays a fixed 8 MiB, though one record may have 16 | An overdrawing account for its reads |
| `RunWriter.finish`, `finishWithin` and `erase` | A page for each of up to 16 entities of up to 128 runs | An account for each page. Look-ups must not wait on it, since `Lookups` charges a joint read to one of those who wait for it |
| `RunWriter.readBack` | The old values of all that a chunk overwrites, though only the chunk is paid for | To count them as they come |
| `ChunkInbox.unspool` | A packed chunk, while it waits for memory | To drop it meanwhile. A heap alarm must not give a final error there, which would drop the run |

**Test.** `ExtremeJobsTest.garbageOfEachShapeGoes` sweeps on a small heap, but was not run without the change. `LargeDeletesTest.stagingCountsALargeRecordThatItReads` and `JobMemoryTest.publishingWaitsForMemory` show the first two rows, and are expected to fail. No input is known that makes a node overrun its heap this way.

**Later.** The staging of a large delete and the publishing of a run now pay for the pages that they read. Both of their marked tests pass.
