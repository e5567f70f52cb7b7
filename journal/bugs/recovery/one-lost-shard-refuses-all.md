# One shard without a replica made `revive` refuse the whole cluster

**Found by** a model, reading the code.

**How it showed.** The catalog's majority and all replicas of one shard were lost. The branches on all other shards were whole, and no command reached them.

**Cause.** The catalog is revived with all shards or not at all, and a shard could start only from a replica.

**Fix.** `revive --give-up-shard ID` founds that shard again without records. Its forks keep their fork points as their kept stamps.

**Why an option.** I first meant to go on without asking. But the same refusal is what stops an operator who sits at a stale folder from giving up a cluster that runs elsewhere, as `MissedByRevivalTest` shows. The nodes cannot tell the two apart.

**What failed.** Writing the empty state and opening it made the node take its own disk for old, since the store had a group that the log did not. It now opens an empty member first, as a revived catalog does.

**Cost.** A field in the shard's row, so it needs cluster version 5.

**Test.** `LimitsOfRevivalTest.theCatalogIsRevivedThoughAShardHasNoReplicaLeft`, which had been marked as failing.
