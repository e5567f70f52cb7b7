# Commits that also needed a lost shard held up those of a sound one

**Found by** a model, testing independently. The gate is new in 0.7.0, so no release had this.

**How it showed.** A Java client offered 1,000 commits a second that edited an entity of a sound shard and then one of a shard without a majority. Its commits that needed only the sound shard took 600 ms in place of 17, or were refused.

**Cause.** A transaction was filed under its first entity. The doomed ones filled the sound shard's [gate](../../design/client-shard-gate.md), and were never served, so that shard counted as silent.

**Fix.** Only a call whose entities all lie on one shard passes that shard's gate. The others are not kept back, as in 0.6.0. A gate for each set of shards would have grown without bound, and one for all wide commits would have held the sound ones among them.

**Cost.** On a branch with several shards, each id of a transaction's first request is hashed once more. Wide commits to a lost shard again fill the client's backlog.

**Test.** `LostShardTest.commitsThatAlsoNeedTheLostShardDoNotCloseTheSoundShardsGate`, which came with the fix.
