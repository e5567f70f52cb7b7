# `revive` refuses a shard whose child came and went unknown to the catalog

**Found by** a model, reading the code that [lists missed children](revive-orphans-a-child.md). The simulation then showed it in 4 of 4 seeds. It has not been run on real processes.

**How it showed.** A shard for forks was split, and its empty child was dropped. The catalog was revived from a node that had missed both, and only one of the parent's members came back.
`revive` said that this replica had missed a split, and asked for a backup, although the replica was whole.

**Cause.** The row still has the positions of the child, which no node holds any more. `UnsafeRecovery.examine` wants the survivor's replicas to cover the row, and cannot tell a child that was dropped from one that moved away with its data.

**Fix.** With [collect, plan, apply](../../design/revival.md#second-design-collect-plan-apply) the survivor's own copy of the catalog is found, and usually knows of the drop. If none does, positions without a replica are given up only if no branch has its layer there, which is the steward's condition for dropping a shard.

**Test.** `MissedByRevivalTest.aShardIsRevivedAlthoughAMemberOfTheCatalogMissedThatItsChildCameAndWent`, and `ShardPlannerTest` for the case in which no copy knows.
