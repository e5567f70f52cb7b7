# A stamp from before a rebase read as the parent

**How it showed.** After a rebase, `reset` to an untagged earlier stamp dropped all of the branch's own changes without a word. Reads, forks, diffs and picks at such a stamp answered for a state that the name never had. The manual said so, and called it a rule.

**Cause.** The name goes to a new fork, and before its fork point a fork shows its parent. Only tags were looked up on the old branch.

**Fix.** The new branch stores which one it replaces, and `Rebases` resolves every stamp that a user gives: below `rebased_at` it means the old branch, which stays stored for a retention like any deleted one. Where that is gone or out of reach (after a restore or a purge, on a later fork, on a mirror) the stamp is refused.

- The boundary cannot be the stamp of the merge into the new fork, since the old branch serves reads until the swap. The rebase now seals the old branch and takes one more stamp, which costs two rounds of its shard.
- The log shows the rebase at that stamp, and its changes are the difference between the two branches. Had they stayed the branch's own changes, the stamp before the commit would still have meant the parent, and reverting a rebase would have dropped the work too.
- A mirror does not know whether its source was rebased, so the mirror of any fork now refuses stamps up to its fork point, unless a sync brought them or they are tagged.

**Test.** Four tests in `RebaseTest`, from `aStampShowsWhatTheNameShowedThen` on, and `test_rebase` on real processes.
