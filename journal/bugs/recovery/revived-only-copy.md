# A revived shard passed for one with all its replicas

Found by a model, testing independently. `status` said healthy with one replica of three, and one bad byte made the node erase that replica to fetch it from nobody.

**Cause.** Health compared a group with its own list of members, and the mark of an only copy followed the cluster's setting.

**Fix.** Health needs as many members as the cluster keeps. The mark follows the groups' members, and is renewed every two seconds and before a repair.

**Cost.** While it has such a shard, a node halts at damage to any replica instead of repairing it.

**Test.** `RevivalOfShardsTest.aRevivedShardIsNotHealthyAndIsTheOnlyCopyUntilItHasItsReplicasBack`.
