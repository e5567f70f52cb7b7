# After a quarantine, a merge passed over an undo of what both sides had merged

**Found by** reading, as the case that [an earlier fix](older-base-hides-a-conflict.md) left open. A model, testing independently, then reproduced it on real processes.

**How it showed.** `east` and `west` had merged `fix` within damaged stretches. `east` undid the fix, and its merge into `west` changed nothing and listed no conflict.

**Cause.** Both markers were set aside. One counted as a possible base only if a side still held its snapshot, or descended from its branch.

**Fix.** It also counts if both sides would hold more of its branch than their bases, had the doubtful merges been whole. The merge is then refused where both have written, and `--from-fork-point` lists those places.

**Way not taken.** Counting every doubtful marker would refuse merges for a branch that only one side has ever taken, which can be no base.

**Test.** `MergeAfterRevivalTest.norIsOneThatBothSidesHadMergedFromAThirdBranch`.
