# The catalog cannot be revived if a shard has no replica left

**Still open. Found by** a model, reading the code.

**How it shows.** `revive` refuses the whole cluster, which then needs a backup, even for branches on other shards. A backup of all branches is also refused while one is quarantined.

**Cause.** A lost catalog's rows may be out of date, so it is [revived with all shards or not at all](../../design/revival.md).

**No fix has been attempted.** It would found such a shard empty, and quarantine its branches and their forks without a kept stamp.

**Test.** `LimitsOfRevivalTest.theCatalogIsRevivedThoughAShardHasNoReplicaLeft`, marked as expected to fail.
