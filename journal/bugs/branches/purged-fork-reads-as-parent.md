# An open transaction on a purged fork read its parent

**Found by.** A model, testing independently.

**How it showed.** Five minutes after a purge, a read gave the parent's data under the same snapshot.

**Cause.** A purge does not wait for open snapshots, and the shards then forget the layer, which makes it look empty.

**Fix.** The first fix missed reads of kept links, which take another path. After each request that reads, the gateway looks whether the branch's row is gone or past the horizon, and raises `Expired`.

That went by the gateway's copy of the catalog. In the simulation, a node that had not heard from the catalog for five minutes read the parent, also in new and strong transactions, and had a commit to the fork acknowledged.
A shard that forgets a layer now keeps the catalog's version of that moment. A gateway with an older copy has its commits sent back, and discards what it reads there, until it has caught up.

**Cost.** A look-up in memory. A node that reaches a shard but not the catalog cannot use that shard once it has forgotten a layer.

**Tests.** `TrueSnapshotsTest.aTransactionOnAPurgedForkDoesNotReadItsParent` and `aNodeThatHasNotHeardOfAPurgeNeitherReadsNorWritesTheFork`.
