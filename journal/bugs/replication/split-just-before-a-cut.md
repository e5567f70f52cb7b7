# A node that was cut off just after a split served no reads of the new shard

**Found by** a model, testing independently.

**How it showed.** A node had applied a split, and was cut off before the catalog's row of the child reached it. Weak reads of the child's range ended in "shard 2 has been split" for as long as the cut lasted.

**Cause.** A gateway learned of splits only from the catalog.

**Fix.** One that meets a split while the catalog is out of reach looks among its own node's replicas (`UnlistedShards`). Only reads are routed by that, and only until the catalog is back.

**Still open.** A node that holds no replica of the child cannot find it, and commits on the child wait for the catalog. Both need the catalog to be lost in the moment between a split and its row. `UnlistedSplitTest` shows the commits, and is marked.

Routing commits as reads are routed would be unsafe. Other shards settle a prepare by asking its participants, so one that cannot find the child would keep its locks, and the stall would spread. A fix would have prepares carry their participants' members, and resolving follow splits without the catalog.

**Tried, and taken out.** I routed only commits of a single shard that way, since they have no prepares. The marked test then passed. But `resolve` of such a commit ended in `OutcomeUnknown`, because it still asks the parent, and a commit that also touched a second shard was refused as before. So a clean refusal had become a commit whose outcome a client could not learn until the catalog was back, and only nodes with a replica of the child gained anything.

**Test.** `PartitionReadsTest.aNodeThatIsCutOffReadsAShardWhoseSplitItsCatalogHasMissed`.
