# The mark missed what some forks share

**Found by** a model, testing independently. `main` lost entities that a live fork reached, and a dry run listed reachable ones.

**Cause.** The mark worked out ancestry for itself, in two ways that differ from a read's. It hung a fork of a time before its parent began on that parent. And it took every header in a
fork's layer for a new entity, though a change of type writes one too.

**Fix.** `Lineage` asks `Snapshots.inherited`, as reads and merges do. A fork's header starts a new entity only if no ancestor had the id at the fork point. Scans report for that when each
entity was born, and the gaps in its life that forks fall into.

**Cost.** 8 more bytes for each entity in a mark, and in what shards keep between marks. A fork that deletes an inherited entity and uses its id again now shares it too, which can only keep garbage.

**What failed.** The birth alone, without gaps: pruning an old life then changed the answer without any commit, and `CostTest.passWithoutAMarkMissesNothing` noticed.

**Test.** `SharedEntitiesTest`.
