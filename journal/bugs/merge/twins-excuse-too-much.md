# The twin histories excused too many missing conflicts

**Found by** a model, reading the code.

**How it showed.** After any rebase, pick, revert or reset, `Twins` let pass every conflict that only the twin had, on an entity that was once collected and that neither side reached.

**What it hid.** Without the excuse, seeds 15 and 17 of `withResets` fail, and no others. In both, the twin's further conflict is between bases that differ in garbage. In seed 15 a pick had made an id again after its garbage had gone. Seed 17 was not traced further.

**Fix.** The excuse now covers only `(bases differ)` conflicts, as it does in the varied histories, and only if a side lacks the entity. `MergeIdentitiesTest` compares unreachable entities too.

**Seen on the way, and not traced.** In the commit "Distrust merges that a revival left in part, and late copies of requests", one more call in each merge draws other histories, and two of `withResets` fail.
Seed 16 has a conflict that says [`deleted or collected`](deleted-or-collected.md). In seed 4 a merge leaves an unreachable entity that the twin deletes. The next commit saves that call and so no longer meets them, but fixes neither.

**Cost.** None.

**Test.** `MergeTwinsTest`.
