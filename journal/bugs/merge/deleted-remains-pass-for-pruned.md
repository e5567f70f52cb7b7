# The deletion of a collected entity passed for the pruning of its remains

**Found by** a model, with fresh seeds of `MergeTwinsTest.withResets`. Seeds 1133, 2047, 2075, 2089 and 8186 were traced.

**How it showed.** A reset or merge deleted an entity that had been collected. After a sync or restore, a merge from that branch missed the deletion, or left out the entity's later return. Conflicts then differed from the twin's.

**Cause.** A side that holds a sweep and has no record of its entity [is taken to have pruned the remains](../../design/named-sweeps.md). But a copy leaves out a tombstone that hides nothing, and pruning removes it.

**Fix.** Such a deletion leaves a mark, `Rebirth.deletion`. It has the form of a prop's remains, so syncs, backups and pruning already treat it as they would have treated the remains. `SweptSnapshot` reads it as a tombstone.
A merge also writes it where the source has collected what the target has deleted, since the target then holds the sweep without its remains.
A user who deletes an entity that a merge has revived leaves it too, as seed 22037 of `withAPartner` showed to be needed.

**What failed.** A copy leaves out a version that repeats the one before it, so stamps can be older there. A model that tested the fix showed a restore that lost the second of two equal marks; each now names a stamp.
In seed 32016, remains that a reset had put back seemed older in a mirror than the mark beside them, and so passed for [an undone creation](undone-edits-over-remains.md). The mark now goes when the remains come back.

**Cost.** One small record for each such entity, kept while an older fork, tag or base exists, and in a fork for as long as that lives. It is written from cluster version 2 on, so earlier deletions stay as they were.

**Test.** `MergeTwinsTest.historiesThatOnceDiffered`.
