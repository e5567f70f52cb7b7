# A plain backup did not count as one of all branches

**Found by** a model, testing independently. After a restore every reused name was refused as ahead, and a full backup did not supersede a lost one.

**Cause.** The command's default is `[!@]*`, since a branch may be called `*`. The restore looked for `*`, and so did the simulation's tests.

**Fix.** `Glob.isAll` knows both, also in backups that exist. It costs nothing.

**Tests.** `AfterRecoveryTest.mirrorOfAScenarioThatNoBackupHasIsAhead` and `TwoHistoriesTest.fullBackupAfterARevivalSupersedesOneOfAPattern`, with both patterns.
