# A backup of one branch let a restored source replace other branches' mirrors

**Found by** a model, testing independently. `wet` was forked and synced after the full backup, and then `main` alone was backed up. The restored cluster forked `wet` again, and its sync replaced the only copy of the old one.

**Cause.** For a name that was not restored, the cluster claimed to have everything up to the newest stamp of any restored branch.

**Fix.** It claims that only up to the last backup of all branches, which the merged manifest now names.

**Cost.** Without such a backup, or two restores later, a reused name needs `--take-over` once.

**Test.** `AfterRecoveryTest.mirrorOfAScenarioThatNoBackupHasIsAhead`.
