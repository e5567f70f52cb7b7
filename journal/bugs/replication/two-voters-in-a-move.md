# One lost disk stopped a shard that was being moved

**Found by** the campaign.

**How it showed.** In seed 9403445 on 9f976b6c, shard 1 never had a leader again, although two of its three replicas and the joiner ran.

**Cause.** The leaving member had just restarted, and was silent for a second. So the leader removed it before it promoted the joiner. A stuck disk held the group at those two voters, and the leader's disk was then lost. One of two is no majority.

**Fix.** The leaver goes first only if the catalog has it as lost, or its node as absent. Any other stays a voter until the joiner is one, and three of those four outlast a lost disk.

**Still open.** With an absent leaver the group still passes through two voters. Going through four there would stop the shard if the leaver is dead and the joiner fails, which is the likelier case in a repair. Either order has one such case, and only a joint consensus has none. That was not built.

**Cost.** A move whose leaver has just died passes through four voters, and needs the joiner for that moment.

**Test.** `MissedChangesTest.aMoveOutlastsALostDiskThoughItsLeaverWasSilentForAMoment`. The next is marked as expected to fail.

**The open case in the campaign.** Seed 24 failed once, on a tree that had this fix. By its log, a repair of shard 3 replaced an absent node, the leader's disk was wiped half a second after the joiner had caught up, and the shard never had a leader again. Its voters were not looked at.
