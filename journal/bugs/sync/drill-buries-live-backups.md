# A cluster that was restored for a drill buries the live one's backups

**Found by** a model, testing independently.

**How it showed.** A drill's timer backed up once, after the live cluster had gone on. A restore then gave the drill's state, and the live cluster was locked out for good. A second restore of the original was locked out in the same way.

**Cause.** Descent from the last backup's cluster was the whole test. It does not say which of two relatives is in use.

**Fix.** A relative of the last backup's cluster is admitted if it was restored after that backup. Otherwise both may be running, and nothing shows whether the original or its heir is the real one, so that takes the new `backup --take-over`. Demanding that an heir has all of its predecessor's backups would have refused every restore of an earlier one.

**Cost.** An option, and a field of the manifest. Two machines' clocks are compared; if they are off by more than lay between the backup and the restore, the verdict can be wrong. A drill that backs up before the live cluster's next backup is [a case of its own](drill-backs-up-first.md).

**Test.** `RepositoryFaultsTest.aClusterThatWasRestoredForADrillDoesNotBuryLaterBackups`, `RepositoryFaultsTest.aSecondRestoreOfTheOriginalGoesOnWithTheRepository`.
