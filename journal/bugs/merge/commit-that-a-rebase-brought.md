# A rebased branch could not show or revert a commit that the rebase brought

**Found by** a model, testing independently.

**How it showed.** The parent committed, its fork was rebased, and `changes` or `revert` of that commit on the fork raised `NotFound`.

**Cause.** A stamp from before a rebase means the branch as it was then, which did not have the commit.

**Fix.** Where a stamp names a commit and not a state, the log also asks the parents from which rebases have brought that stamp. It says which branch shows the commit, and a revert or pick takes its two snapshots from that one. A range must begin and end in the same branch.

**A trap.** Clients fetch a large commit's changes by comparing the branch at two stamps. Here that would compare the replaced branch with itself, and report no changes. So the reply names the two snapshots, and a client that does not ask for them is refused, with the parent's name.

**A way not taken.** `A..B` could mean the parent's commits if `B` is one of them. But a tag of the branch may have the same stamp, and a range that worked would have changed its meaning.

**Cost.** Three new fields in the API. A stamp that is no commit costs one more read of a log for each rebased ancestor.

**Test.** `InheritedByRebaseTest`, and `test_changes_of_a_large_commit_that_a_rebase_brought` on real processes.
