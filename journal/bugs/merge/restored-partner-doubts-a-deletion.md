# A restored partner doubts a deletion that passes through a study (open)

**Found by** a model, with seed 20 of `MergeTwinsTest.variedWithAPartner` on ef1b0fbf. Seed 21 on 921ff056 failed with the same kind of conflict, and was not traced. Seeds 25 to 224 passed.

**How it showed.** A scenario made an entity and later deleted it. One study on the partner had merged the entity, and another only the state after its deletion. Both clusters had been restored on the way.
Merging the second study into the first reported `deleted or collected`, where the same history without restores reports nothing.

**Cause.** The base rests on a second copy of `main`, at a stamp that the study's own copy does not keep. `Absences` trusts a mirror to have kept all remains, but a restored copy of one is an ordinary branch.
The study has no record of the entity, so it may as well have been collected there and pruned.

**Weighed, and not built.** Trusting a restored copy like a mirror is unsafe while it is pruned like any branch: a collected entity would pass for deleted, and go silently.
The base's merge markers keep only the last stamp of each source, so they do not show where it got the entity. What is left to try is to have such copies keep their remains as mirrors do, and then trust them.

**Cost.** The merge needs `--prefer`. Nothing is lost.

**Test.** `RestoredMergesTest.soItDoesOnceBothClustersAreRestored` is expected to fail. Any change to the timing of messages gives the twins other histories, so their usual seeds meet this only on some commits.
