# A restored partner doubted a deletion that passed through a study

**Found by** a model, with seed 20 of `MergeTwinsTest.variedWithAPartner` on ef1b0fbf. Seed 21 on 921ff056 failed with the same kind of conflict, and was not traced. Seeds 25 to 224 passed.

**How it showed.** A scenario made an entity and later deleted it. One study on the partner had merged the entity, and another only the state after its deletion. Both clusters had been restored on the way.
Merging the second study into the first reported `deleted or collected`, where the same history without restores reports nothing.

**Cause.** The base rests on a second copy of `main`, at a stamp that the study's own copy does not keep. `MissingRecords` trusts a mirror to have kept all remains, but a mirror that had been deleted or replaced was restored as an ordinary branch.
The study has no record of the entity, so it may as well have been collected there and pruned.

Seeds 5240253 and 5240373 of `withAPartner` had the same cause. In both, the study stood on such a restored mirror, and a user's deletion came out as `deleted or collected`.

**Fix.** A backup says which of its layers are mirrors, or were restored from one. Such a layer keeps all its remains, and is trusted as a mirror is. Nobody writes to it, so it keeps no more than the backup had, and goes with its last fork.
A layer that an earlier release restored or backed up lacks that fact and may have been pruned, so there the doubt stays.

**Other ways.** Naming sweeps does not help here, since no remains are left to have a name. The row's `copied_from` looked like the same fact, but a mirror that is restored by name has it too, and is then written, swept and pruned.
The base's merge markers keep only the last stamp of each source, so they do not show where it got the entity.

**Test.** Three of `RestoredMergesTest`: `soItDoesOnceBothClustersAreRestored`, `deletionIsNotDoubted…` and `restoredMirrorKeeps…`.
