# Undoing a resumed import left what its first run wrote

**Found by** a model, testing independently.

**How it showed.** An import of 80,000 rows was stopped and run again. A revert of the stamps that the second run printed left 46,000 rows.

**Cause.** Each run took `stamp_before` anew, and the first had recorded nothing.

**Fix.** Before its first commit, an import tags the branch. The tag is named after the checksums of the files, so any machine finds it, and it is deleted at the end. Its stamp is `stamp_before` for all runs, and the [mark](undo-takes-other-commits.md) of their commits.

**Weighed and dropped.** The older tag, which only some imports set, is named after the links and so is known only after the types are chosen, [which needs the stamp](resumed-import-changes-types.md). It also silences a question about corrections, which should not happen for the same files under other options. So both tags exist.

**Cost.** The files are read once more. An import that writes changes the catalog twice. One that is abandoned keeps a snapshot until its tag is deleted. A run with edited files is another import.

**Test.** `ImportBesideOthersTest.undoingAResumedImportUndoesAllItsRuns`.
