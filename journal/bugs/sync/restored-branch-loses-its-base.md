# After a full restore, a branch that had been restored alone has false conflicts

**Found by** a model, testing independently.

**How it showed.** `restore --branch main --as monday`, a full backup and its restore. There, each entity that `main` had deleted since was a conflict, `deleted or collected`.

**Cause.** The base lies in a copy of `main`. A merge trusts `main`'s deletions only if `main` itself still has that stamp, which the original did and the backup did not.

**Fix.** A backup also stops where a copy of the branch was forked, if the branch still has that stamp, and the restore pins it.

**Cost.** One more snapshot for each such fork point, kept until `partner forget restored`.

**That left** the case in which the original [no longer has the backup's stamp](old-backup-doubts-deletions.md).

**Test.** `RestoredRelativesTest.aBranchThatWasRestoredAloneMergesAsBeforeInARestoredCluster`.
