# A commit that loses its gateway and a shard keeps its locks

**A stated limit. Found by** a model, reading the code.

**How it shows.** Its records on the other shards can be neither read nor written until the lost shard returns.

**Cause.** A commit is decided once all its shards have logged it. Only the gateway and the lost shard know whether that happened.

**Why this protocol has no fix.** If the lost shard logged it, the client may have been answered, and the others must commit. If it refused, they must abort. They see the same in both cases. Logging the decision on one shard would cost every commit a round, and block when that shard is the lost one. See [stuck and wide commits](../../design/stuck-and-wide-commits.md).

**Test.** `UnheardOutagesTest.aCommitThatLostItsGatewayAndOneShardKeepsItsLocksUntilThatShardReturns`.
