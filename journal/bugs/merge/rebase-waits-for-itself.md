# One commit during a rebase froze its branch for two minutes

**Who found it.** A model, testing independently.

**How it showed.** A fork of 100 entities was rebased while one client wrote to it. The rebase took over 120 s. The writer's commits were `Unavailable`, and backups and other rebases waited too.

**Cause.** The fix for [snapshots during a handover](snapshot-during-handover.md) makes every long job wait for the outcome of a rebase that has frozen its source. A rebase's second merge is such a job, so it waited for itself until its deadline. The only test with writers also injected faults and checked only that no commit was lost, which a rebase that never ends satisfies.

**Fix.** A rebase takes the snapshot for each of its merges itself, and hands it to the merge. It thereby also knows exactly which stamp was merged, which [the next bug](rebase-merges-twice.md) needs.

**Cost.** None. If the rebase's node dies during the freeze, calls on the branch still wait about 6 s for the janitor. The manual now says so, and a test shows that a commit and a fork outlast it.

**Other ways, and wrong guesses.** Skipping the wait for any merge into a draft is shorter, but leaves the merged stamp unknown.

**Test.** `RebaseBesideWritersTest.itEndsSoonAndRefusesNoCommit` failed in 4 of 4 seeds. `callsOutlastTheDeathOfItsNodeDuringTheFreeze` is beside it.
