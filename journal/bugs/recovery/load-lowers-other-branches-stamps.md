# A revival beside somebody else's import dropped a fork's rebase, commits and tags

**Found by** a model, testing independently.

**How it showed.** An import loaded one fork. Another fork on that shard was rebased, written and tagged, and all three replicas had it. After two nodes were lost and `revive` had run, the rebase was taken back with all that followed. During any load `status` also reported that the shard's weak reads lagged.

**Cause.** A replica told one stamp for its shard, the least of all its layers. A load holds its layer at its own start, for hours. The revival took the rebase's merge, which lay above that stamp, for lost.

**Fix.** The inventory has the shard's closed stamp, and a stamp for each layer that a hold or an undecided commit keeps below it. `WholeRanges` turns those into ranges of positions. The code that quarantines already took the lowest stamp of all ranges that touch a layer, so it did not change. The lag is now that of the closed stamp.

The old field keeps its meaning, since a node of 0.6.0 would otherwise take a half-written merge for whole. The collector keeps the least stamp too, because a load commits in the past.

**Cost.** None. While the survivor still runs 0.6.0, the bug remains.

**Test.** `BesideALoadTest` plays each seed with and without the load. Its cases for the revival and for `status` failed before the fix.
