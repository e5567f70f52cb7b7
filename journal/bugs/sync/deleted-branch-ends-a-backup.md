# A backup cannot finish if a branch is deleted meanwhile and retention passes

**Found by** a model, reading the code.

**How it showed.** The backup failed with "is past retention", and the next one sent everything again. With nightly scenarios, a backup that takes longer than retention would never end.

**Cause.** Only merge bases kept a deleted branch from being erased.

**Fix.** So do the pins of an unfinished backup or export, for the day that it counts as running. A purge still erases at once.

**Cost.** After a failed backup, a deleted branch can take room for up to a day.

**Test.** `RestoredRelativesTest.aBackupOutlastsTheRetentionOfABranchThatIsDeletedMeanwhile`.
