# A rebased branch could not show or revert a commit that the rebase brought

**Found by** a model, testing independently.

**How it showed.** The parent committed, its fork was rebased, and `changes` or `revert` of that commit on the fork raised `NotFound`.

**Cause.** A stamp from before a rebase means the branch as it was then, which did not have the commit.

**Fix.** Where a stamp names a commit and not a state, the log also asks the parents from which rebases have brought that stamp. It says which branch shows the commit, and a revert or pick takes its two snapshots from that one. A range must begin and end in the same branch.

**A trap.** Clients fetch a large commit's changes by comparing the branch at two stamps. Here that would compare the replaced branch with itself, and report no changes. So the reply names the two snapshots, and a client that does not ask for them is refused, with the parent's name.

**A gap.** At first only a range's first commit was looked at. A model that tried to break the fix ended a range with a brought commit, and the revert undid the branch's own commits of that time. That is now refused, also for `A..B`, unless the end is a tag of the branch. Taking `A..B` for the parent's commits would have changed the meaning of a range that worked.

**Cost.** Three new fields in the API. A stamp that is no commit costs one more read of a log for each rebased ancestor.

**Test.** `InheritedByRebaseTest`, and `test_changes_of_a_large_commit_that_a_rebase_brought` on real processes.
