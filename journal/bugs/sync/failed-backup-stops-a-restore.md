# A plain restore is refused after a backup has failed in a race with `--keep`

**Found by** a model, rerunning the case of [the dying remover](dying-remover-strands-a-backup.md).

**How it showed.** A backup went on from a chain that `--keep` removed meanwhile, and rightly failed. A restore without `--at` was then refused.

**Cause.** The failed backup had left the newest index. The [check for gaps](gap-hides-newest-backup.md), which brought this refusal, could not tell it from a successful backup whose base was lost.

**Fix.** A backup stores `chains/ID/pending` before its index, and removes that just before it reports success. A backup without a base is passed over if it is pending, and a whole backup is newer than the missing base. Without the second condition, a failed backup would hide that the successful one before it has lost its index.

**Other ways.** A mark that is stored on failure is missing if the command dies. Deleting the index can strand a third backup that has gone on from it. My first version let `--keep` remove old marks without an index, and failed the test, in which the index arrives after that.

**Cost.** Two more requests for each backup. A command that dies between the mark and the index leaves an object of one byte for good.

**Test.** `RepositoryFaultsTest.aBackupThatLostARaceWithARemoverDoesNotStopARestore`, `RepositoryFaultsTest.aFailedBackupStillShowsThatTheIndexBeforeItIsMissing`.
