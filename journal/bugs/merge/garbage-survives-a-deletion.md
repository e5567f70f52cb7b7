# A merge missed the deletion of an entity that a reset had brought back

**Found by** `MergeTwinsTest.withResets`, with seeds 4 and 8 on different commits. Seed 8 was traced.

**How it showed.** A branch collected an entity, and a fork deleted its remains by a reset. The branch deleted them too, and was then reset to a time when it had the entity. Merging the fork left the entity there.

**Cause.** A live header that is newer than the base's remains is a user's new entity, unless it has the mark of a revival. A reset wrote that mark only over remains, and not over their tombstone. The code of 0.4.0 is the same.

**Fix.** `Incarnations` marks whatever a reset, revert, pick or merge brings back to a branch that once collected it. It leaves the mark off if the source made its entity after that sweep.

**Wrong guess.** That pruning had removed the sign of the deletion. That is [another bug](deleted-remains-pass-for-pruned.md), which fresh seeds then found.

**How it was traced.** Any added read gave the seed another history. So I recorded the history's choices, replayed them, and printed the entity's stored records in every branch after each step.

**Cost.** One read of the target's headers, with their versions, for each page of new or deleted entities.

**Test.** `ReturnsAfterDeletionTest`. `Twins` no longer deletes the survivors of a merge.
