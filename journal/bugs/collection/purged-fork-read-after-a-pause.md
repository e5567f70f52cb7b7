# After a pause of 13 s, a node read a purged fork wrongly

**A wrong answer. Found by** a model, testing independently on real processes.

**How it showed.** Weak transactions were open on a deleted fork. Their node was paused, and the fork was purged. When the node resumed, 44 of 100 reads returned an entity without a prop that it had inherited.

**Cause.** This is [an earlier bug](erased-fork-read-after-a-cut.md) again, whose fix rested on a timer. A node had replicas check its version of the catalog only after two minutes without it, since a silent node holds the horizon for longer than that. But a purge does not wait for the horizon.
The parent pruned what the fork point had held, and the node still had the fork in its catalog and in its own replica.

**Fix.** Every answer already says which version of the catalog its reader must have, for the sake of erased layers. For a pinned stamp, that now includes the version by which the replica has pruned. So point reads, scans, filters and reading ahead are all covered, also for a gateway of 0.6.0, and no message changes. The timer is deleted.

| Also considered | Why not |
| --- | --- |
| Let a purge wait for the horizon | A purge is for what must go now |
| Tell the parents' shards of each purge, as of a node that is given up | It is more exact, but leaves every other release of a hold to an argument about who holds the horizon. Such an argument was the bug |
| Always send the version with the request | Point reads have no field for it, so all would become scans |

**Cost.** A node that is a moment behind a replica's pruning fetches the catalog first. If it cannot, it serves no inherited records from that replica; before, that began two minutes into a cut. In return, a node without the catalog keeps its point reads.

**Test.** `DeadNodeTest.norAForkThatWasPurgedDuringAShortCut`, which read 0 for 1 on both seeds without the fix. My first version of it failed only because retention had passed before the purge.
