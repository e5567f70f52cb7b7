# A pass removed from `main` what a fork had linked after the mark

**A broken promise, mended in part. Found by** a model, testing independently on one node without a fault.

**How it showed.** After the mark, a fork linked one of its parent's unreached entities and kept another. The pass removed both from `main`. The fork still had them, and merging it would have brought them back.

**Cause.** The sweep's last step reads the entities again, but only in the swept branch. What other branches reach was known only to the mark, which on a large graph is minutes old by then.

**Fix.** After its fence, the sweep of a branch with forks reads the journals of those forks' shards from the start of the mark (`ForkWrites`). It keeps only positions whose hash is a suspect's, so its memory is bounded by the garbage, and each stretch is read once. For each hit it reads that fork's history of the entity, since a fork's own sweep flags the same ids, and the two sweeps would otherwise spare each other for ever. A component that a user has written waits for the next mark.

| Also considered | Why not |
| --- | --- |
| Read every doomed id in every fork | Garbage times forks, and there may be 50,000 forks |
| Send each round's ids to the forks' shards | Millions of ids to thousands of shards, in every round |
| Remove only what two marks in a row have missed | The second mark has the same gap |

**Cost.** One refresh of the catalog and one call to each shard of the forks in every round of such a sweep, and 8 bytes to the coordinator for each entity that those shards write during the pass. That was not timed at full size. It begins once the upgrade to 0.7.0 is finished.

**What remains.** A fork's commit that comes after that look and before the removal is missed, and so is one that reaches the garbage through an entity of the fork's own, or through one that the parent has never written. To close the first, a commit on one branch would have to conflict with a commit on another. To close the second, the sweep would have to mark again. The fork loses nothing in either case.

**Tests.** `ForksDuringAPassTest`, whose second case is marked as expected to fail.
