# An undone load left its files of content on the disk

**Found by** a model, testing independently on real processes of 0.6.0.

**How it showed.** A load of 46 MiB was refused for one link. 44 MiB of dead packs stayed, also after collection and a restart.

**Cause.** An undoing clears each shard's range, and the store drops only packs that one cleared range encloses. The others wait for `Reclaimer`, which heard of erased layers but not of undoings.

**Fix.** Both report to the replica's `FreedSpace`.

**Cost.** A node that restarts within the seconds between the undoing and the reclaiming forgets it, as it does for an erased layer. The space then returns with the next reclaiming.

**Test.** `ImportByFilesTest.undoneLoadGivesItsContentsSpaceBack`, which times out without the fix. It needs a real node, since the simulation's disks report no true sizes.
