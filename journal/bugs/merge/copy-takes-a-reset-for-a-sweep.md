# A copy took a reset for a sweep, and a merge lost one of its bases

**Found by** `MergeTwinsTest`, in seed 9154.

**How it showed.** After a restore, a rebase lacked a `(bases differ)` conflict, and silently took one side's value.

**Cause.** A reset had put back only remains, with tombstones beside them. That is just what a second sweep of an id writes, and [sweeps make no base](twins-differ-across-copies.md). At home the reset's receipt shows the commit, but receipts are not copied.
A chunk lists the commits that none of its records stand for, and the cutter took those tombstones to stand for this one, while the search for bases did not.

**Fix.** Both ask one class, `UsersCommits`.

**A wrong guess.** I first had each replay write a trace of its commit. That changed nothing, since traces are not copied either.

**Cost.** None.

**Test.** `MergeTwinsTest.rebaseAfterTwoRestoresFindsBothBases`.
