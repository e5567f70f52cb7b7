# A write lost to one that was acknowledged before it began

**Found by.** A model, testing independently.

**How it showed.** After a change of leader, with one packet lost, a `set` was acknowledged and never showed. A `keep` lost to an earlier `release` in the same way, and the entity was collected.

**Cause.** A commit on several shards takes the highest of its prepares' stamps, and is acknowledged before the shards hear that. A blind write passed an undecided prepare of the same record, and got a lower stamp.

**Fix.** A write that meets an applied, undecided prepare of the same record (`ReadWriteSet.overwrites`) is sent back. Its gateway has the branch's shards close a stamp, as for a fork, and sends it again above that. That rests on no clock. Records are compared by a hash of their keys, so links to one hub still pass each other.

The first fix had the write wait for the decision. A tester showed that prepares then wait for each other and abort: of 3,000 commits to the same eight props, 867 failed.

Another way was to acknowledge only once every shard has promised the stamp. That costs every such commit a round trip, and `resolve()` would have had to do the same without knowing the participants.

**Cost.** Such a write takes a second attempt and a barrier, which those of one lane share.

**Tests.** `RealTimeOrderTest.aWriteComesAfterAnAcknowledgedOneWhoseDecisionItsShardHasNotHeard` and `aKeepComesAfterAnAcknowledgedRelease`, and `manyWritersOfTheSameRecordsOnSeveralShardsAllCommit`; `write_order` in `torture`, and the campaign.
