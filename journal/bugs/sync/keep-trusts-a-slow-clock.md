# `--keep` removes a fresh chain that was made under a slow clock

**Found by** a model, testing independently.

**How it showed.** A backup ran while the command's clock was 40 days behind. The next `--keep 30d` removed it.

**Cause.** The [fix for a clock that is ahead](keep-trusts-one-clock.md) asked the cluster for the present time, but not for the backups' times.

**Fix.** A chain also stays while its last manifest's time is young.

**Cost.** One more index is read for each chain that is due. Backups from before cluster version 2 have no such time.

**Test.** `RepositoryFaultsTest.aChainThatWasMadeUnderASlowClockIsNotOldForThat`.
