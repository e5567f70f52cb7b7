# What a fork had collected since an old backup passed for deleted

**Found by** a model, reading the code for the false conflicts after a rebase.

**How it showed.** A fork had a dam with a turbine, and was backed up. It let them go, and five backups later their remains were pruned. The fork was then rebased, or merged into `main`. Its first backup was restored as a branch, which adopted the dam.
Merging the rebased fork or `main` into that deleted the turbine, without a conflict about it. It took a tag, or anything else that kept the old fork point.

**Cause.** A merge doubts an absence only if a branch has forgotten the base's stamp. It asked only the branches that the side descends from. After a rebase or a merge, the fork that had forgotten it was not among them.

**Fix.** Where the base is read from a copy, the merge asks the branch that made it, wherever that is. One that has been erased has forgotten it too. A fork that was sent to a partner keeps its remains, and so casts no doubt.
While the fork lives, its [records of sweeps](../sync/old-backup-doubts-deletions.md) prove the users' deletions, so those stay free of conflicts.

**Cost.** Such a merge goes through the catalog's branches once for each copied layer of its base. After a rebase or the fork's deletion those records are gone, so a real deletion is `deleted or collected` now even where the fork point is kept.
A rebase would have to copy the records into the new branch to end that. It was not built.

**Test.** `RestoredRelativesTest.whatAForkHasCollectedSinceIsNotTakenForDeletedAfterARebaseOrMerge`, and the next. `aDeletionSinceAnOldBackupIsNoConflictAfterARebase` is expected to fail.
