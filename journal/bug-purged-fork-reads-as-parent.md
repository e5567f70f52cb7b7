# An open transaction on a purged fork read its parent

**Found by.** A model, testing independently.

**How it showed.** Five minutes after a purge, a read gave the parent's data under the same snapshot.

**Cause.** A purge does not wait for open snapshots, and the shards then forget the layer, which makes it look empty.

**Fix.** The first fix missed reads of kept links, which take another path. After each request that reads, the gateway looks whether the branch's row is gone or past the horizon, and raises `Expired`.

**Cost.** A look-up in memory.

**Tests.** `TrueSnapshotsTest.aTransactionOnAPurgedForkDoesNotReadItsParent`.
