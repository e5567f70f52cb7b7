# A revert succeeded and left large files unreadable

**Found by** a model, testing independently.

**How it showed.** After `MATCH ()-[r]->() DELETE r`, reading a file said to revert that commit. The revert reported success, and the file gave the same error. A merge of the whole file into such a branch did too.

**Cause.** Merges drop all changes of chunks, on the ground that chunks never change, which nothing enforced. They copied an index's parts only if the target lacked the index itself.

**Fix.** Such edits no longer happen ([the design](../../design/whole-files.md)). For data that they have damaged, an index's id proves which parts it must have. `ChunkArrivals` checks each index that a merge links or that the source has changed, and mends the target's from the source. Its two sizes are computed from the parts. An upload mends it too. A file that is damaged in the source is mended on the way, or the merge is refused.

**Cost.** A merge reads the links and part sizes of each index that it brings, which is one small read for each MiB that it copies.

**What else was considered or tried.** The first version took an index's sizes from the source if they were positive. The test that merges every kind of damage into a sound branch showed a wrong size being copied. `check` first reported damage at each step of its walk, and so went on reporting a mended file at the stamp where a fork had been made. It now asks again at each branch's latest snapshot.

**Test.** `WholeFilesTest.earlierDamageIsNamedAndThenMendedByARevertAWriteOrAMerge` and `aMergeDoesNotSpreadEarlierDamage`, and the reverts in `BlindWriter`.
