# CSV files that were joined end to end gave ghost ids, or lost a table

**Found by** a model, testing independently.

**How it showed.** The second file's byte-order mark became part of an id. A second header in another order became an entity. If the second table was wider and longer, the first passed for a title.

**Cause.** Only the file's first mark was dropped, and only an exactly equal header was known again.

**Fix.** A mark is dropped at the start of any line. A second header in another case or order, or with other columns, is refused.

**Cost.** None.

**Tried, or weighed and dropped.** Skipping a header in another case dropped the row `A,B` under `a,b`, and refusing any line above the header that names the id refused titles. A model found both when it tested the fix.

**Test.** `EveryRowTest.commentsAndTheMarksOfJoinedFilesMakeNoDifference` and `joinedFilesWithOtherColumnsAreRefused`.
