# After `revive`, a split at the start of an unlisted child makes a shard without data

**Found by** a model, reading the code that [lists missed children](revive-orphans-a-child.md). The simulation then showed it in 8 of 8 seeds. It has not been run on real processes.

**How it showed.** A shard was split, and its child moved to three other nodes. The catalog was revived from a node that had missed both. While the child's nodes were down, the shard was split at the same position.
The new shard had no leader, also five minutes after all nodes were back. Without the second split, the child was listed and every entity was read.

**Cause.** `ShardLeader.split` takes a split at the shard's end for a repeat, whichever child it names. So the catalog writes a row for a child that no replica has founded.
`Hosting.coverToSplit` then does not list the real child, since a row starts where it does.

**Fix.** No child stays unlisted: [collect, plan, apply](../../design/revival.md#second-design-collect-plan-apply) lists them all before the catalog serves, or refuses. A leader also checks that its split is still in the catalog before it logs it.

**Test.** `MissedByRevivalTest.aChildThatAMemberOfTheCatalogMissedIsListedWhereItHasMoved` and `splitsOfAShardThatKeptItsMajorityAreListed`.
