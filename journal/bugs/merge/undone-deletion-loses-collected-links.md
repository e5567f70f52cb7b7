# An undone deletion did not give back the collected links to its entity

**Found by** a model, testing independently.

**How it showed.** `main` had collected a dam that linked to a river. A study deleted the river and was merged, then undid that and was merged again. A branch that still used the dam lost its link, without a conflict.
Release 0.4.0 does the same, except where the river was made anew. That case came with [handing on severed links](severed-link-comes-back.md).

**Cause.** The first merge removes the link in its target. The study's remains of it never change, so the second merge had nothing to bring.

**Fix.** A revert or reset takes away the [mark of the deletion](deleted-remains-pass-for-pruned.md). Where a merge, rebase or pick sees that, the source's collected links to the entity count as added.

**Cost.** A read of that entity's incoming links. A deletion from before cluster version 2 has no mark, and is not covered.

**Test.** `ReplaysOverRemainsTest.soItDoesWhereThatDeletionWasMergedInBetween`.
