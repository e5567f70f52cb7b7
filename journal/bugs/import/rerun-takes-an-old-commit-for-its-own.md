# An import that was undone and run again reported success, and wrote nothing

**Found by** a model, testing independently on real processes of 0.6.0.

**How it showed.** A large import was killed after its load had appeared, but before it had removed its tag. The user reset the branch to that tag and ran the command again. It exited with 0 and reported 60,000 entities, and the branch had only `root`.
A part that was killed as its load appeared did the same after a reset.

**Cause.** Both runs named their job after the tag. `BeginLoad` began anew only after an undoing, so it answered with the first run's `COMMITTED`, which the catalog keeps for a week. The importer took that for its own.

**Fix.** A sole sender counts only the commit of an attempt that it saw open. Any other commit means that the branch has a past, so the rows are committed. That holds against nodes of 0.6.0 too.
The node also begins anew after a commit, which mends importers of 0.6.0. A part has to accept a commit from before its run, so it looks for its entities and its links' ends on the branch, unless the log shows no later commit.

**A wrong guess.** The first test of the part used two parts in turn, and passed without the fix: the first part marks that the import has entities, and the second then finds the branch empty. One part alone passes that check before it makes the mark.

**Cost.** A part that comes back after its load has appeared, on a branch that was written since, reads its files once more and looks up their ids. It does not compare props or the links themselves.

**Test.** `ImportByFilesTest.importThatIsResetAndRunAgainWritesItsRowsAgain`, which failed first, and `partThatMissedTheEndOfItsLoadNoticesAReset`.
