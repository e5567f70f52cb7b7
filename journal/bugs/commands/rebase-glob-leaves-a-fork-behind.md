# `rebase GLOB` left a fork's fork on its parent's old state

**Who found it.** A model, testing independently.

**How it showed.** After `wet` had once been rebased alone, `rebase 'wet*'` reported success for `wet` and its fork, but the fork lacked the corrections of `main` in 7 of 9 rounds. The console also drew that fork at the top of its tree.

**Cause.** The command orders forks after their parents by `parent_id`, which was the id of the replaced branch. So both ran at once.

**Fix.** `parent_id` is that of the live branch of the parent's line, which is the one that a rebase uses.

**Cost.** None.

**Test.** `RebasedNameTest.itsForksNameItAsTheirParent`, and `RebasedBranchCommandsTest`.
