# A deleted branch that was named like a glob stops the sync of all that it matches

**Found by** a model, testing independently.

**How it showed.** After a fork named `night-*` was deleted, `sync --branch 'night-*' --prune --verify` succeeded without sending `night-1`.

**Cause.** A name is left out of the sync if its mirror is to be pruned. The [earlier fix](name-hides-a-glob.md) covered only live branches.

**Fix.** A glob is left out only if it matches nothing.

**Cost.** None.

**Test.** `LastCopiesTest.aDeletedBranchThatWasNamedLikeAGlobHidesNoOthersEither`.
