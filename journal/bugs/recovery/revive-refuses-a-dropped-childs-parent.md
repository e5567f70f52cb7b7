# `revive` refuses a shard whose child came and went unknown to the catalog

**Found by** a model, reading the code that [lists missed children](revive-orphans-a-child.md). The simulation then showed it in 4 of 4 seeds. It has not been run on real processes.

**How it showed.** A shard for forks was split, and its empty child was dropped. The catalog was revived from a node that had missed both, and only one of the parent's members came back.
`revive` said that this replica had missed a split, and asked for a backup, although the replica was whole.

**Cause.** The row still has the positions of the child, which no node holds any more. `Reviver.examine` wants the survivor's replicas to cover the row, and cannot tell a child that was dropped from one that moved away with its data.

**Not fixed,** and no fix has been tried. Narrowing the row would be right only if the child was dropped.

**Test.** `MissedByRevivalTest.aShardIsRevivedAlthoughTheCatalogMissedThatItsChildCameAndWent`, expected to fail.
