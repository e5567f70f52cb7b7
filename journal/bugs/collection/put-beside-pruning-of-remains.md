# A put failed if its id's remains went between two reads

**Found by** the model test, on a seed that a change of timing moved. The commit ended in an `IndexOutOfBoundsException`.

**Cause.** `Rebirths` reads a header to see whether it is remains, and then again with its marks. It trusted the first read for the second.

**Fix.** The second read decides. Nothing else was tried, and it costs nothing.

**Test.** `ModelTest.collectionTakesWhatNoBranchReachesAndNothingThatItsBranchDoes`, whose seed 17 met it then. `RebirthsTest` stages the moment itself.
