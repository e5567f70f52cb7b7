# After a full stop, weak reads were refused and then stale although every shard ran

**Found by** a model, testing [an earlier fix](../transactions/stamp-lacks-an-unread-shard.md) independently.

**How it showed.** With one replica, and the link between the catalog's node and another broken across a full stop, weak reads were refused for 15 s and then had the greatest age until the link was back.
With three replicas and a partition, a client with a timeout of 4 s got hardly any weak read.

**Causes and fixes.** The first was known, and the others showed on the way.

| Cause | Fix |
| --- | --- |
| The steward heard of a shard's era only from its leader directly | While shards are awaited, it also has another node ask those that are silent. Only `Eras` uses the answers, so `status` still shows the cut |
| Only the catalog could say that a shard had resumed, so all wide branches were stale while it stayed down | From 3 s into the era, a lane asks the shards that the record lacks (`RollCall`) |
| A read waited 15 s even for a shard that it knew to be cut off | It goes on at once, with the greatest age |
| The node caught its own verdict that it was cut off, and tried again until the client's time was over | The verdict goes to the client |
| A node waited half a second for the time from peers that had all said that they did not know it | It stops at the last answer |
| A shard's only replica had no other to offer a [detour](one-broken-link.md), so the node across the link could not commit there | Any node is tried as the way |

**What cannot change.** A shard that has not been heard since the stop may have run on, so the snapshot's age is unknown. P4 allows that, since that shard has no fresh replica.

**Cost.** If the catalog is down after a full stop, each lane asks each shard of the branches that it reads, once in the era. A status has two more fields, which earlier builds ignore.
If nodes start more than 3 s apart, a weak read in between reports the greatest age, where it used to wait for up to 15 s.

**On real processes** the tester's case with one replica is fresh from its first read. In the partition every read is served, with the greatest age, since some shards have their majority on the side that cannot start a clock.

**Tests.** In `ClockRestartTest`: `oneBrokenLinkAfterAFullStopLeavesWeakReadsFresh`, `aCatalogThatStaysDownAfterAFullStopLeavesWeakReadsFresh` and `weakReadsDoNotWaitLongForAShardThatIsCutOffSinceAFullStop`.
