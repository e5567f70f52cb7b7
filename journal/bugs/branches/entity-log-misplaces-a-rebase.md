# An entity's log listed a rebase for the wrong entities

**Who found it.** A model, testing independently.

**How it showed.** The parent changed `x`, the fork changed `y`, and the fork was rebased. The rebase's only change is `x`, but it was in the log of `y` alone.

**Cause.** A rebase stores the branch's own changes, and shows the parent's. The log of an entity went by what is stored.

**Fix.** `RebaseChanges` compares the entity in the replaced branch and in its heir. Once the replaced branch is gone nothing can tell, and the rebase is listed.

**Cost.** One small diff for a page that reaches the rebase.

**Test.** `RebasedNameTest.theLogOfAnEntityHasTheRebaseOnlyIfThatChangedIt`.
