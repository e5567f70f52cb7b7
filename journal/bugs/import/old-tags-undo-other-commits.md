# Reverting an import by tags beyond retention undoes others' commits

**Open. Found by** a model, reading the code.

**How it shows.** An import's two stamps are tagged, and another commit lies between its commits. Within retention the revert is refused. Beyond it, the same revert succeeds and undoes that commit too.

**Cause.** [The check](clients-undo-other-commits.md) reads the log, which tags do not keep.

**What was tried.** Refusing every range that the log no longer covers. That broke the reverts between old tags which 0.4.0 promises, and its clients have no `--all`, so it was taken back.

**What is left to try.** A tag could store, when it is made, that it ends an import with other commits in it. Making a tag would then read the log, backups would have to carry the field, and existing tags would still lack it.

**Test.** `ImportRangeTest.soItIsOnceOnlyTagsKeepIt`, marked as expected to fail.
