# Backups and partners took a new branch for an erased one with its id

**Found by** a model, reading the code. It was confirmed in the simulation, with the random draw repeated, and not seen on a real cluster.

**How it showed.** Two forks of one tag had the same id, one after the other. Partial backups with one each restored only one of them. On a partner that mirrored both,
a merge of the second into a fork of the first took the first for its base, and removed that one's entities.

**Cause.** Runs name a branch by its id and fork point, and merges by its id alone. A shard's [mark](../../design/branch-ids.md) keeps freed ids from being drawn again,
but shards without a mark, and ids far above it, were left to chance.

**Fix.** `SpentIds` records every freed id that no mark passes, and `Layers` never draws one of those. They count against a narrow shard's room, so a draw always ends.

**Tried.** A number in each run that tells the two apart. It mended the restore but not the merge, since the markers in stored graphs have only the id.

**Cost.** Four bytes of catalog for each such branch, for good, in at most 2,048 rows. Earlier releases ignore them.

**Not covered.** Ids that an earlier release freed are not on record, nor are those that a catalog forgets when it is put back from a copy.

**Test.** `ErasedForksIdTest`.
