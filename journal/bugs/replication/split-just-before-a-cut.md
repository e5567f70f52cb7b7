# A node that was cut off just after a split served no reads of the new shard

**Found by** a model, testing independently.

**How it showed.** A node had applied a split, and was cut off before the catalog's row of the child reached it. Weak reads of the child's range ended in "shard 2 has been split" for as long as the cut lasted.

**Cause.** A gateway learned of splits only from the catalog.

**First fix.** One that meets a split while the catalog is out of reach looks among its own node's replicas (`UnlistedShards`). Only reads were routed by that, and only until the catalog is back.

A node without a replica of the child could still not find it, and commits on the child waited for the catalog. To route commits as reads were routed would not have been enough. Other shards settle a prepare by asking its participants, so one that cannot find the child would keep its locks, and the stall would spread.

**Tried, and taken out.** I routed only commits of a single shard that way, since they have no prepares. The marked test then passed. But `resolve` of such a commit ended in `OutcomeUnknown`, because it still asks the parent, and a commit that also touched a second shard was refused as before. So a clean refusal had become a commit whose outcome a client could not learn until the catalog was back, and only nodes with a replica of the child gained anything.

**Second fix.** The router's whole map now has the child, so reads, commits, barriers and `resolve` all follow it, and the special case for reads is gone. The order to split, which is in the catalog before the split happens, names the child and its members. That is used in two ways:

- A gateway that meets a split asks each planned child for its state, and puts the answer in its map. The plan alone would not do. It does not say whether the split has happened, and it has the parent's birth stamp, by which `log` would leave out what was committed before the split.
- A shard that must settle a prepare with an unknown participant takes the members from the plan. It needs no proof, since a child that does not exist does not answer.

Whatever goes by the catalog's copy instead is as safe as before: to it, a child that takes commits before it is listed looks like a listed one that its copy has missed.

**Third fix.** A node whose copy lacked even the order, and that held no replica of the child, still refused. Beyond the first 32 nodes a copy trails by 0.3 s or more, so there that was the likely case. The router now notes which shards have said that they were split. If nothing else explains that, it asks their nodes for the first shard that begins inside the parent's row. A child is born on its parent's nodes, and cannot move without the catalog. A parent that was split twice takes two rounds.

**Cost.** One more read of a field for each use of the map. Only the third fix has a new call, which waits for cluster version 3, and is made only while the catalog is out of reach.

**Fourth fix.** If a node whose copy lacked the order led another participant, and the gateway died in mid-commit, that prepare kept its locks until the catalog was back. It names the child only by its id, so the node had no parent to ask.
The plan was to name the parent in every prepare. But the prepare names its layer, and the parent is one of that layer's shards. So a recovery that meets an unknown participant now asks the nodes of all of them, which needs no new field and costs commits nothing. `UnlistedSplitTest.soDoesOneWhoseLeaderHasNotHeardOfThePlanToSplit` had been marked as failing.

**Test.** `PartitionReadsTest.aNodeThatIsCutOffReadsAShardWhoseSplitItsCatalogHasMissed`, and `UnlistedSplitTest`.
