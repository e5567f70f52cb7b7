# A rebased branch's fork point showed the replaced branch, and then expired

**Who found it.** A model, testing independently.

**How it showed.** Read at its own `forked_at`, a rebased branch showed its old state and not the parent's. Past retention a fork of that stamp was `Expired`.

**Cause.** The new fork point lies before the swap, and all such stamps meant the replaced branch.

**Fix.** One stamp cannot mean both states. So a rebase now forks its parent at a stamp that nothing else has: its low bits lie as far as can be from those of any shard. The branch stores that this stamp is its own. A watch from there gets the branch's own changes as its first commit.

With `at=WHEN` the user chooses the stamp, and may know it as one of the branch. It goes on showing what the branch showed then, since [a reset to it](../merge/stamp-before-rebase-reads-the-parent.md) would otherwise drop the branch's work. The parent shows that state instead. It used to refuse the stamp past retention, though the fork kept it stored, so nothing could reach it. Now it serves reads, forks and tags there for as long as the rebased fork lives. That costs a look at every branch, for a stamp that would otherwise be refused.

**Cost.** A new field, `fork_point_is_own`, which is set from cluster version 2 on. Branches that were rebased earlier stay as they were until their next rebase.

**Other ways, and wrong guesses.** Treating any `forked_at` as the new branch's is one line. But a barrier's stamp is also what weak reads on that shard get, so a snapshot of the old branch could have changed its meaning afterwards.

Three ways to let the branch itself show a chosen fork point were worked out on paper, and each breaks more than it mends:

- The stamp could mean the fork point once the replaced branch has expired. The same stamp would then give one state today and another tomorrow, without an error.
- The rebase could fork at an unused stamp just beside the chosen one. But a tag past retention, a backup and a mirror keep only the exact stamp, and a partner that has the tag would lack the base of its merges.
- Only the reported `forked_at` could be such a stamp. Programs that compare it with their tag would break.

**Test.** `RebasedNameTest.itsForkPointShowsTheParentForAsLongAsItLives` and `theParentShowsThatForkPointForAsLongAsTheBranchLives`. `soDoesAForkPointThatTheUserChose` is expected to fail, since two promises claim its stamp.
