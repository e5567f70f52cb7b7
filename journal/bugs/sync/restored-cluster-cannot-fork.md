# A restored cluster could not fork once its first `main` was gone

Found by a model while it fixed other bugs, in one seed of `RestoreTest`.

**How it showed.** Some minutes after a retention had passed since the restore, every fork failed with "the branch has been deleted".

**Cause.** Placing a fork asked the shard of branch 1 for the number of replicas. A restore replaces that branch, and its empty shard is
dropped in the end.

**Fix.** It asks the shard of the fork's parent.

**Cost.** None.

**Test.** `RestoredPastTest.restoredClusterStillForksOnceTheShardOfItsFirstMainIsGone`.
