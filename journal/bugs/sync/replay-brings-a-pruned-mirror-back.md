# A replayed file brought a pruned mirror back

**Found by.** a model, testing independently.

**How it showed.** After `sync --prune`, an old export was applied again. The mirror was back at an older snapshot than readers had seen, and `undelete` was refused.

**Cause.** A run is compared with the mirror that has its name, and a deleted one has none. Nothing told a prune from an admin's deletion, after which loading the files again is wanted.

**Fix.** A prune notes the layer under the mirror's name (`Copies.prune`), from the cluster version of 0.7.0 on. A run that is no newer counts as outdated. If forks need its stamps it makes a hidden copy, as it would beside the mirror.

**Rejected.** Looking among the deleted copies of the run's source branch needs no new row, but misses a file from before a rebase, whose source is another branch.

**What remains.** The note goes when the pruned layer is erased, a retention later. A file that is replayed after that loads as a new mirror. Keeping notes for good would grow the catalog by every fork of every night.

**Test.** `PrunedMirrorTest`. Its `norDoesOne…` shows what remains, and is expected to fail.
