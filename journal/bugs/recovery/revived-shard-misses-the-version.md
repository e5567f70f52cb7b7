# A revived shard kept the cluster's former version for good

**Found by** a model, reading the code.

**How it showed.** In the simulation, a survivor was down during `upgrade finish`. The six shards that were revived from it never logged the new version, while the catalog said that it was in force.

**Cause.** The catalog records that all shards have logged a version, and nobody tells them after that. A revival can take the entry away again.

**Fix.** A revival clears that record.

**Cost.** One more entry on each shard. The revived shard gets it up to 30 s later.

**Test.** `MissedUpgradeTest.aShardThatIsRevivedFromItGetsTheVersion`.
