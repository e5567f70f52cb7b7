# After `revive`, the child of a split that the catalog missed cannot be reached

**Found by** a model, testing independently.

**How it showed.** The survivor was frozen, and cut off from the catalog's leader, while a shard split. The other two nodes were then lost. `revive` succeeded, but a scan of `main` ended in
`Unavailable: shard 2 has been split`, although every entity was committed long before.

**Cause.** The survivor's shard has the split in its log, and its catalog has no trace of it. `UnsafeRecovery.examine` refuses a replica whose range is wider than its row, and does not look for a narrower one. Nothing ever writes the child's row.

**Fix.** Under a revived catalog, a node that holds a child without a row lists it, once the row that covers it has been revived or [confirmed](rival-revivals.md) (`Relisting.listChild`). The child of a revived parent is revived from the same node.
The stamp that `revive` names is the lowest of the parent's and its children's, and it refuses a survivor that lacks a part of the row's range.

**Considered.** Having `UnsafeRecovery` record the split misses one that is still in the unapplied end of the log, since that is applied only after the catalog has decided. It also misses the splits of shards that kept their majority.

**Cost.** The child is unavailable for one more change of the catalog.

**Test.** `RevivalOfShardsTest.aSplitThatOnlyTheSurvivorsCatalogMissedLeavesEveryEntityReadable`, and `MissedByRevivalTest.splitsThatOnlyTheSurvivorsShardsKnowAreListedAndRefilled` for several splits and a crash.

**Since then.** [Collect, plan, apply](../../design/revival.md#second-design-collect-plan-apply) lists such children in the revival itself, and `Relisting` is gone. The tests of returning nodes are in `LostNodesReturnTest`.
