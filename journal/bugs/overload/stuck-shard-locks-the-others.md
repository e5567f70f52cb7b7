# A stuck shard kept records of other shards locked

**How it showed.** With 19 shards leaderless on 600 nodes, nearly all of `main` was reported as lagging. In the simulation, one commit that had scanned stopped every write to the branch while one shard stood still.

**Cause.** A prepare could end only by the word of every participant. `status` also counted the oldest prepare as the lag of its whole shard.

**Fix.** The gateway [withdraws its prepares](../../design/stuck-and-wide-commits.md). `status` reports undecided commits apart from lag.

**Cost.** A commit whose shard is silent for over 2 s is aborted and sent again.

**Still open.** A commit whose gateway is lost together with the shard keeps its records locked.

**Test.** `StuckShardTest`.
