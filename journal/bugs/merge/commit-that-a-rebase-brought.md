# A rebased branch cannot show or revert a commit that the rebase brought

**Found by** a model, testing independently. **Still open.**

**How it shows.** The parent commits, its fork is rebased, and `changes` or `revert` of that commit on the fork raise `NotFound`.

**Cause.** A stamp from before a rebase means the branch as it was then, which did not have the commit.

**What was weighed.** No fix was built. The log could fall back on the new parent. But `Replay` takes the snapshots before and after the commit from the branch that was named, so the commit's description would have to say which branch made it.

**Test.** `InheritedByRebaseTest` is marked as expected to fail.
