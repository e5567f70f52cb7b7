# A shard that moved, and whose former nodes went back in time, loses a commit without a report

**Open.**

**Found by** a model, testing independently on real processes, in its attempt to break [the rule that keeps removed replicas](replicas-erased-on-an-old-catalogs-word.md).

**How it showed.** The shard of `main` moves from three nodes to three others, and takes a commit there. All six stop. The former three, which also hold the catalog, go back to snapshots from before the move, start first, and take a commit too. Then the later three start.

| The higher term is that of | What is gone | What is left of it |
| --- | --- | --- |
| The former group | The commit after the move | A `set-aside-*` folder on each of the later nodes |
| The later group | The commit after the rollback | Nothing |

In neither case is the branch quarantined, and `status` lists no problem. In some runs one or two nodes halted instead, on Raft's invariants, such as "one leader in a term".

**Cause,** as the tester read it from the code. The shard now has two groups whose logs have parted. `RemovalWitnesses.isAsFar` and `ShardPlanner.PROGRESS` compare them by their terms, which says which is further only within one history. A replica that is judged a rival sets itself aside, but records no loss.

**Fix.** None yet. Both commits cannot stay in one log, so the branch has to be quarantined and the losing replicas kept. That needs a proof that one log contains the other, where today a term stands for it.

**Test.** `MovedShardRollbackTest`, with one test for each row, marked as expected to fail. Of nine seeds, the first lost its commit in all. The second lost its commit in four, and a node halted in the other five.
