# Some jobs hold memory that the budget does not count (open)

**Found by** a model, reading the code.

**How it shows.** It has not shown since [resets were bounded](reset-exhausts-heap.md).

**Cause.** These jobs read on `Account.UNMETERED`, so only their number bounds [what they hold](../../design/outside-the-budget.md).

**Partly fixed.** Collection counts the pages that it holds, in `SpanReading`, and merges count their spools and later steps. A large delete counts its pages on an overdrawing account, and publishing draws for the pages of the entities that span chunks.

**What is left,** by reading. No fix is in yet.

| Place | What it holds | What a fix needs |
| --- | --- | --- |
| `RunWriter.erase`, and the look-ups of `finish` | A page for each run or entity | An account for each page. Look-ups must not wait on it, since `Lookups` charges a joint read to one of those who wait for it |
| `RunWriter.readBack` | The old values of all that a chunk overwrites, though only the chunk is paid for | To count them as they come |
| `ChunkInbox.unspool` | A packed chunk, while it waits for memory | To drop it meanwhile. A heap alarm must not give a final error there, which would drop the run |

**Test.** `ExtremeJobsTest.garbageOfEachShapeGoes` sweeps on a small heap, but was not run without the change. `LargeDeletesTest.stagingCountsALargeRecordThatItReads` and `JobMemoryTest.publishingWaitsForMemory` cover large deletes and publishing. What is left has no test.
