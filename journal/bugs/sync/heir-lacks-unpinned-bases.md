# A restored cluster doubts or refuses merges from bases that only retention kept (open)

**Found by** the model that wrote `RoundTripTest`, which has allowed it since.

**How it shows.** A study comes home to a cluster and to its restored copy. The original merges it. The copy reports a user's deletion as `deleted or collected`, or says that the base is no longer stored. In 160 fresh histories, 17 of the merges that were compared differed in these ways, and none in any other. The test's further allowance for old remains was never needed, and is gone.

**Cause.** The original can read every stamp within retention. A backup holds only those that something pins, and the source does not know all that a partner may stand on.

**What was tried.** [Lasting records of sweeps, and tags](old-backup-doubts-deletions.md), now prove deletions, but only tags are in a backup. I then meant to put the original's horizon into the manifest, since every later sweep still has its remains. That is unsound: pruning goes on while a backup is read, so the copy could take a collected entity for a deleted one. Sending the records of sweeps would be exact, but chunks carry only what counts as a commit; that was not built. The refusals would need every version within retention in each backup.

**Without a partner.** Seed 9 of `RoundTripTest` with rebases met it once [its history changed](../../design/random-sources.md). A branch that was restored alone stands on an old backup's stamp. The original proves a later deletion by its records of sweeps, and the heir has none. A staged history of that kind gives the same conflict.

**Test.** Both of `UnpinnedBasesTest`, and `RestoredRelativesTest.soItDoesOnceItsBackupsStampIsNoLongerKept`, are expected to fail.
