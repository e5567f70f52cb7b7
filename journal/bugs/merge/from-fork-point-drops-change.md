# `--from-fork-point` dropped a value that was put back

**Found by** a model, testing independently. After a restore of a backup of 0.1.0, the option that the refusal advised left `open = 1` in `main`, where the study had gone back to 0.

**Cause.** Seen from the fork point, a side that gave a value away and then put it back has not changed. The advised `diff` could not show that either.

**Fix.** Such a merge also compares the two sides with each other (`AmbiguousChanges`). A difference is an `unsure` conflict if either side wrote it up to their last possible merge, or if both wrote it.

**Cost.** A second comparison, and a stop where there was none. Old data cannot give the right value, so the user decides. A preference lets the merge go on as it used to: settling every
doubt for one side would undo the other side's own work.

**Test.** `MergeBaseKeepingTest.mergeFromTheForkPointStopsAtWhatMayHaveBeenPutBack`.
