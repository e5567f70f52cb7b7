# A restore into the cluster that made the backup blocked its syncs and later restores

**Found by** a model, testing independently. A partner, whose `main` is empty, restored a study from its own backup. Every later sync was refused as ahead, and so was the second run of each later chain of backups.

**Cause.** The cluster became its own predecessor, so each run said that a mirror from this cluster was ahead if it was past the backup's stamp.

**Fix.** A cluster is not its own predecessor; only the restored branch has such a limit. The limit never applies to a mirror of the run's own branch, so files that were written meanwhile load too.

**Cost.** None.

**Test.** `AfterRecoveryTest.clusterThatRestoredABranchFromItsOwnBackupGoesOnSyncing`.
