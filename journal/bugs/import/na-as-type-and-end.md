# R's `NA` became a type and an entity

**Found by** a model, testing independently, on b2a09857.

**How it showed.** A river with text ids from `write.csv` had `NA` for missing types and outlets. With `--missing create` all outlets flowed to a new entity `NA`.

**Cause.** Quotes told a missing value from the text `NA` only in props.

**Fix.** Where a file quotes all its names that are words, an `NA` without quotes is no name.

**Cost.** None.

**Test.** `MeantColumnsTest.theUnquotedGapOfRIsNoTypeAndNoEnd`.

**Found later** by a model that tested the fix. The folder `type=NA` was taken for a gap. A folder's cell never is now. Test: `FoldersTest.aFolderHoldsNoGapOfR`.
