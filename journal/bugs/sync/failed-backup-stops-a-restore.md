# A plain restore is refused after a backup has failed in a race with `--keep` (open)

**Found by** a model, rerunning the case of [the dying remover](dying-remover-strands-a-backup.md).

**How it shows.** A backup goes on from a chain that `--keep` removes meanwhile, and rightly fails. A restore without `--at` is then refused.

**Cause.** The failed backup has left the newest index. The [check for gaps](gap-hides-newest-backup.md), which brought this refusal, cannot tell it from a successful backup whose base was lost.

**No fix was tried yet.** Deleting that index can strand a third backup that has gone on from it. The failure would have to be stored in the repository.

**Test.** `RepositoryFaultsTest.aBackupThatLostARaceWithARemoverDoesNotStopARestore` is expected to fail.
