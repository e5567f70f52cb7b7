# After a direct take-over, a restore by time gave a drill's data

**Found by** a model, testing [the fix for drills](drill-backs-up-first.md).

**How it showed.** A drill backed up into the live repository, and the live cluster's next backup had `--take-over`. A restore to a time between the two silently gave the drill's state.

**Cause.** That both clusters ran was recorded only when a backup was refused.

**Fix.** It is recorded whenever a displaced cluster turns up, whether or not it is admitted.

**Cost.** `--keep` spares the original's earlier chain for one more period.

**Test.** `RepositoryFaultsTest.aTakeOverWithoutARefusalBeforeItDisputesTheDrillsBackupsToo`.
