# One lost disk stopped a shard that was being moved

**Found by** the campaign.

**How it showed.** In seed 9403445 on 9f976b6c, shard 1 never had a leader again, although two of its three replicas and the joiner ran.

**Cause.** The leaving member had just restarted, and was silent for a second. So the leader removed it before it promoted the joiner. A stuck disk held the group at those two voters, and the leader's disk was then lost. One of two is no majority.

**Tried, and taken back.** The leaver went first only if the catalog had it as lost, or its node as absent. Any other stayed a voter until the joiner was one, and the staged case passed.
But seed 32 of `ChangesOfVotersTest.aMemberThatMadeWayForAJoinerWhichWasThenLostVotesAgain` then failed: with a silent leaver and a lost joiner, two of four voters are no majority.

**Fix.** Either order has one such case, so from cluster version 3 a move goes through [joint voters](../../design/joint-consensus.md), which has none. A cluster whose upgrade is not finished keeps the former order.

**Cost.** In a repair, the dead member counts among the former voters for one more commit of the catalog.

**Test.** `MissedChangesTest.aMoveOutlastsALostDiskThoughItsLeaverWasSilentForAMoment` and the next, which failed before, and `ReplacementTest`.

**The other case in the campaign.** Seed 24 failed once, on a tree that had the order which was taken back. By its log, a repair of shard 3 replaced an absent node, the leader's disk was wiped half a second after the joiner had caught up, and the shard never had a leader again. Its voters were not looked at.
