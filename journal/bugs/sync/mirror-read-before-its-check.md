# A partner that was put back served a mirror that lacked records

**Found by** a model, in the simulation.

**How it showed.** A partner with more nodes than replicas was put back from snapshots of running nodes. A sync had arrived between a shard's snapshot and the catalog's. Reads, digests and onward syncs of the mirror were served until the next sync, or a sweep a minute later. Forks of that snapshot lacked its records for good.

**Cause.** Only syncs and a timer compared the [shards' marks](../../design/timelines.md#marks-on-the-shards-a-catalog-that-is-newer-than-a-shard) with the catalog's, and a loss quarantined only mirrors.

**Fix.** A lane uses a shard for a mirror's snapshot only once a replica has shown that snapshot's mark (`MirrorChecks`). If the replica lacks it, the leader decides. A loss also quarantines all branches that descend from a damaged snapshot.
A transaction checks the shards within reach when it begins, and any other when it first reads that.
The test also showed that `check` refused an accepted fork once a sync had replaced its mirror, which stayed quarantined. Accepting the fork now covers that snapshot.

| Option that was not built | Why |
| --- | --- |
| A faster timer | It only narrows the gap |
| Ask all leaders before the first read | A node that is cut off could no longer read its own replicas |
| Check in the replica, as it enters an era | Its node's copy of the catalog is as old as the replica |

**Cost.** Each lane makes one status call to each of a mirror's shards and one catalog refresh, for each sync and era. A fork with no mirror above it pays one look-up in a hash table for each transaction, and no call.
A node that is cut off after its catalog has a sync, but before its replica has that sync's mark, refuses the snapshot although it may have the records.

**Tests.** `MirrorChecksTest`. Without the fix, all seven kinds of first use were served.
