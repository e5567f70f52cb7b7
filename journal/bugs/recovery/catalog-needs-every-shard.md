# The catalog cannot be revived if a shard has no replica left

**Still open. Found by** a model, reading the code.

**How it shows.** `revive` refuses the whole cluster, which then needs a backup, even for branches on other shards. A backup of all branches is also refused while one is quarantined.

**Cause.** A lost catalog's rows may be out of date, so it is [revived with all shards or not at all](../../design/revival.md).

**Tried, and taken out.** I let the catalog be revived, and left the rows of such shards as they were. The command then succeeded, but the cluster was worse off. When the lost nodes were started after all, they set their whole folders aside, and six shards still had no leader 90 s later, though all their replicas had come back. Two tests of `MissedByRevivalTest` failed too, in which a row without a replica is only out of date, and the shard lives on other nodes. The refusal is what sends the operator to those.

**What a fix needs.** A way for the operator to give up named shards, which would be founded empty, with their branches quarantined without a kept stamp.

**Test.** `LimitsOfRevivalTest.theCatalogIsRevivedThoughAShardHasNoReplicaLeft`, marked as expected to fail.
