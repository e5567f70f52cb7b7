# An import in parts cut a river at a cell with two ends

**Found by** a model, testing independently.

**How it showed.** With `--missing skip`, the cell `r2 r3` was skipped as a missing end, where a whole import names `--split-ends`. Without that option, the error advised it.

**Cause.** Only a plan used `JoinedEnds`. The parts had a test of their own for missing ends.

**Fix.** Both call `JoinedEnds.examine`.

**Cost.** A part can tell only once all entities are written, so the user must start anew. It knows only stored ids, while a whole import also counts those that are merely named as ends.

**Test.** `PartsLikeWholeTest.aCellWithTwoEndsIsRefused`.
