# After `revive`, the child of a split that the catalog missed cannot be reached

**Found by** a model, testing independently. It is open.

**How it showed.** The survivor was frozen, and cut off from the catalog's leader, while a shard split. The other two nodes were then lost. `revive` succeeded, but a scan of `main` ended in
`Unavailable: shard 2 has been split`, although every entity was committed long before.

**Cause.** The survivor's shard has the split in its log, and its catalog has no trace of it. `Reviver.examine` refuses a replica whose range is wider than its row, and does not look for a narrower one. Nothing ever writes the child's row.

**To try.** Nothing has been tried. The revival could record the split that it finds in the survivor's shard, since a split that the catalog knows of is finished afterwards.

**Test.** `RevivalOfShardsTest.aSplitThatOnlyTheSurvivorsCatalogMissedLeavesEveryEntityReadable` is marked as expected to fail.
