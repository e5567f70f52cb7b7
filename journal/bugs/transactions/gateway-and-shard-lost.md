# A commit that loses its gateway and a shard keeps its locks

**A stated limit. Found by** a model, reading the code.

**How it shows.** Its records on the other shards can be neither read nor written until the lost shard returns.

**Cause.** A commit is decided once all its shards have logged it. Only the gateway and the lost shard know whether that happened.

**Why this protocol has no fix.** If the lost shard logged it, the client may have been answered, and the others must commit. If it refused, they must abort. They see the same in both cases. Logging the decision on one shard would cost every commit a round, and block when that shard is the lost one. See [stuck and wide commits](../../design/stuck-and-wide-commits.md).

**Nor can its read locks go.** A later review proposed to release them once the stamp is fixed. But a commit's stamp is the highest of its prepares', and the lost shard's may be the one. A write to what the commit has read could then be stamped below it, and an acknowledged strong commit would have missed that write.
It would be safe if the gateway set an upper bound on the stamp in every prepare, and shards refused to prepare above it. That changes the protocol of every wide commit, and would abort slow ones, so I did not try it for a case that takes two faults. `itKeepsNoLockOnWhatItOnlyRead` is marked as expected to fail.

**Test.** `UnheardOutagesTest.aCommitThatLostItsGatewayAndOneShardKeepsItsLocksUntilThatShardReturns`.
