# Two imports with `--replace-all` left the rows of both files

**Found by** the model that fixed [the opposite fault](replacements-remove-each-others-rows.md).

**How it showed.** Each import planned before the other wrote. Both succeeded, and the branch had 6,000 links where either order gives 3,000.

**Cause.** What is added after an import has read the branch stays, as is right for a writer's commits. Nothing told another replacement's commits from those.

**Fix.** The mark in an import's commits says whether it has `--replace-all`. After a plan that had any edit, such an import reads the log back to that plan's start, and plans again if another one has committed. So whichever commits last has planned on all of the other's work.

**Taking turns.** That rule alone lets two imports undo each other until both give up. So each waits before its next plan, until the other has ended or has been silent for a while. The one that began first waits a second. The other waits longer than its own plan took, and longer each time. An import that was killed is silent, so it holds nobody for long.

**Weighed and dropped.** Planning again after any import's commits would delete half the rows of a plain import that is under way, and both would report success. A lock on the branch would outlive a killed import, and would stop two replacements of different types, which do not disturb each other.

**Cost.** Such an import reads the log of its own duration, and beside another it compares its files at least once more. `CommitInfo` has a new field; the mark is a byte longer. A plan that outlasts retention sees only the commits that the log still has, and the command of 0.4.0 marks none.

**Test.** `TwoReplacementsTest.andNoneThatTheOtherHasAddedMeanwhile`, and those after it.
