# A rebased branch's fork point showed the replaced branch, and then expired

**Who found it.** A model, testing independently.

**How it showed.** Read at its own `forked_at`, a rebased branch showed its old state and not the parent's. Past retention a fork of that stamp was `Expired`.

**Cause.** The new fork point lies before the swap, and all such stamps meant the replaced branch.

**Fix.** One stamp cannot mean both states. So a rebase now forks its parent at a stamp that nothing else has: its low bits lie as far as can be from those of any shard. The branch stores that this stamp is its own. A watch from there gets the branch's own changes as its first commit.

With `at=WHEN` the user chooses the stamp, and may know it as one of the branch. It goes on showing what the branch showed then, since [a reset to it](../merge/stamp-before-rebase-reads-the-parent.md) would otherwise drop the branch's work. The manual says to read the parent there.

**Cost.** A new field, `fork_point_is_own`, which is set from cluster version 2 on. Branches that were rebased earlier stay as they were until their next rebase.

**Other ways, and wrong guesses.** Treating any `forked_at` as the new branch's is one line. But a barrier's stamp is also what weak reads on that shard get, so a snapshot of the old branch could have changed its meaning afterwards.

**Test.** `RebasedNameTest.itsForkPointShowsTheParentForAsLongAsItLives`. `soDoesAForkPointThatTheUserChose` is expected to fail. No fix was tried for that case, since two promises claim its stamp.
