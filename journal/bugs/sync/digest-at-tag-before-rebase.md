# A digest at a tag from before a rebase expires

**Found by** a model, with random histories of backups and rebases.

**How it showed.** In 2 of 48 seeds, a digest at such a tag was `Expired` on the original cluster. A third seed had stopped showing it after an unrelated change to the steps, so more were run.

**Cause.** A digest reads the parent's snapshot at the fork point first. That stays stored while the replaced branch has tags, but did not count as retained.

**Fix.** It counts.

**Cost.** None.

**Test.** `RoundTripTest.soItDoesAfterRebasesRevertsAndRestoresOfSingleBranches`.
