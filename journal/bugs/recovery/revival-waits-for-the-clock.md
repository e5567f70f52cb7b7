# `revive` asked for a clock that was waiting for the lost nodes

**Found by** a model that reviewed the [lease for commits](../../design/commit-lease.md), before its release.

**How it showed.** Five nodes stopped, and only two members of the catalog came back. `revive` of the other three ended in "does not know the time yet".

**Cause.** The cluster's clock starts only with a majority of five nodes that are not marked absent, and a revival is one of the two things that mark them. The row that stops a lost node's lease was always stamped by that clock, though a node whose machine refuses connections needs no stamp.

**Fix.** Without a clock the row is written and not stamped. Nodes that are not running are revived around at once. For silent ones the ten minutes begin when they have been marked absent and the clock has started.

**Cost.** None.

**Test.** `CommitLeaseTest.norForTheClockOfTheFewNodesThatHaveStartedAgain`.
