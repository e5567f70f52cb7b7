# Two nodes that restarted in a cut refused all weak reads

**Found by.** a model, testing independently.

**How it showed.** Two of five nodes were cut off and restarted. Every weak read said that the node did not know the time, though one such node alone served them.

**Cause.** The two held a majority of the shard, so no replica reported a cut. But they were no majority of the clock's panel, so neither could set its clock.

**Fix.** A node whose clock is unset, and that reaches too few nodes to set it, counts as cut off (`Fallbacks.cannotLearnTime`). Its snapshots report the greatest age.

**Wrong guess.** I thought that the snapshot was the only place. The simulation then failed in `TimeChecks`, which has its own count of a cut, over the catalog's members and the shards' partners. It now asks too.

**Test.** `PartitionReadsTest.twoNodesThatRestartOnTheSmallerSideServeAnOldSnapshot`.
