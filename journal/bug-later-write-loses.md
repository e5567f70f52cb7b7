# A write lost to one that was acknowledged before it began

**Found by.** A model, testing independently.

**How it showed.** After a change of leader, with one packet lost, a `set` was acknowledged and never showed. A `keep` lost to an earlier `release` in the same way, and the entity was collected.

**Cause.** A commit on several shards takes the highest of its prepares' stamps, and is acknowledged before the shards hear that. A blind write passed an undecided prepare of the same record, and got a lower stamp.

**Fix.** A write waits for the decision of any prepare that writes the same record (`Footprint.overwrites`). That rests on no clock. Records are compared by a hash of their keys, so links to one hub still pass each other.

The alternative was to acknowledge only once every shard has promised the stamp. That costs every such commit a round trip, and `resolve()` would have had to do the same without knowing the participants.

**Cost.** Commits on several shards that write one record take turns, a round trip each. If the gateway of one dies, the others wait about a second for its recovery.

**Tests.** `RealTimeOrderTest.aWriteComesAfterAnAcknowledgedOneWhoseDecisionItsShardHasNotHeard` and `aKeepComesAfterAnAcknowledgedRelease`; `write_order` in `torture`, and the campaign.
