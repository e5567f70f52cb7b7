# Some jobs hold memory that the budget does not count (open)

**Found by** a model, reading the code.

**How it shows.** It has not shown since [resets were bounded](reset-exhausts-heap.md).

**Cause.** These jobs read on `Account.UNMETERED`, so only their number bounds [what they hold](../../design/outside-the-budget.md).

**Partly fixed.** Collection counts the pages that it holds, in `SpanReading`, and merges count their spools and later steps. A large delete counts its pages on an overdrawing account, and publishing draws for the pages of the entities that span chunks. Erasing draws for each page, and a chunk for [the values that it replaces](sync-that-removes-large-values.md). What is left runs on its call's account, so the guard can stop it.

**What is left,** by reading. No fix is in yet.

| Place | What it holds | What a fix needs |
| --- | --- | --- |
| The look-ups of `RunWriter.finish` | A page for each entity | An account for each page. Look-ups must not wait on it, since `Lookups` charges a joint read to one of those who wait for it |
| `ChunkInbox.unspool` | A packed chunk, while it waits for memory | To drop it meanwhile. A heap alarm must not give a final error there, which would drop the run |

**Test.** `ExtremeJobsTest.garbageOfEachShapeGoes` sweeps on a small heap, but was not run without the change. `LargeDeletesTest.stagingCountsALargeRecordThatItReads` and `JobMemoryTest.publishingWaitsForMemory` cover large deletes and publishing. What is left has no test.
