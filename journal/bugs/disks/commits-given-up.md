# Three choices of an operator give up acknowledged commits

**Still open. Found by** a model, reading the code.

**How it shows.** A and B hold a commit, A is rolled back, and B is named in `retire --lost`. The shard goes on without the commit, and nothing says so. `--trust-disk-after-boot` does the same without the command. `revive` loses commits too, but quarantines the branches.

**Cause.** Each tells a shard to go on although no running replica can vouch for its log.

**Why there is no fix.** The commit is on no disk that answers, so it cannot be kept. The silence could be ended by a quarantine, which was not attempted. `retire --lost` is nearly always given after a plain power cut in which nothing was lost, and no node can tell that from a rollback, so it would stop every branch each time.

**Test.** `UnseenRollbacksTest.aCommitThatGoesWithANodeDeclaredLostIsNotSilentlyMissing`, marked as expected to fail.
