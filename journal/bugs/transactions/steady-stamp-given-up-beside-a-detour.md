# A strong reader conflicted in a partial cut

**Found by.** a model, testing independently.

**How it showed.** A node could not dial two of five others, but committed on all shards by way of the rest. A strong reader outside `run` got `Conflict` at its second read.

**Cause.** A steady stamp needs all shards, so the gateway does without one if a shard lacks its majority. It counted only the members that it could dial.

**Fix.** Such a shard's leader is now asked to prove its lead, by the same detours that commits take (`LeaderProbes`). Readers go by the last answer, so only the first in a cut wait, for 1.5 s at most.

**What remains.** If a shard's majority lies wholly beyond a cut, no stamp can be fixed, and the reader may conflict. The alternative is to refuse its first read, as 0.4.1 did, which `SteadyReadTest.itNeedsNoShardThatItDoesNotRead` forbids. The guarantees now say whose reach counts.

**Test.** `SteadyReadTest.itHoldsWhileAShardsMajorityIsReachedOnlyByWayOfOthers`.
