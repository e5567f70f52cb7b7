# Some jobs hold memory that the budget does not count (open)

**Found by** a model, reading the code.

**How it shows.** It has not shown since [resets were bounded](reset-exhausts-heap.md).

**Cause.** These jobs read on `Account.UNMETERED`, so only their number bounds [what they hold](../../design/outside-the-budget.md).

**Partly fixed.** Collection counts the pages that it holds, in `SpanReading`, and merges count their spools and later steps. The staging of a large delete and parts of a sync were not looked at again. Each would need an account, and a way to wait for memory without holding up commits.

**Test.** `ExtremeJobsTest.garbageOfEachShapeGoes` sweeps on a small heap, but was not run without the change. None shows what is left. No input is known that makes a node overrun its heap this way.
