# A cut-off node refused every weak scan of a wide branch

**Found by** a model, testing independently.

**How it showed.** With 128 shards, each weak scan on a cut-off node waited out its timeout for as long as the cut lasted, although the node held every shard.

**Cause.** The stamp to fall back to came from the shards of the present read and the branch's first 32. If another shard had stopped lower, the scan had shown a newer version by the time it got there, and could not drop back again. The next transaction made the same choice.

**Fix.** When a read's shards are cut off, the gateway asks all shards of the branch, and includes the one that is furthest behind. The sample was there to keep one failure from costing nodes squared. So the answer is kept for 0.7 s for each 32 shards, which makes it as cheap over time as the sample. Remembering only the shard at which a scan failed would have cost several timeouts first.

**Cost.** Up to twice as many status calls while a wide branch is cut off. A read of a single entity there can get an older snapshot than before.

**A wrong guess.** The first test held back one replica and wrote only to other shards. It passed without the fix. The shard that is held back must miss a write too.

**Test.** `WeakAvailabilityTest.aCutOffNodeScansAWideBranchWhoseLastShardIsFurthestBehind`.
