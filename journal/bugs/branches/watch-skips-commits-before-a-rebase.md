# A resumed watch skipped the commits before a rebase

**Who found it.** A model, testing independently.

**How it showed.** A follower stopped, two commits were made, and the branch was rebased. `watch(after=)` went on with the rebase and raised nothing, so the follower's copy lacked both commits for good.

**Cause.** The log read only the new branch, and raised an earlier start to its fork point.

**Fix.** A log or watch with a start before a rebase reads each branch of the line in turn, and a page ends where the name changed hands. If a replaced branch is no longer kept, it raises `Expired`. A log without a start still begins with the last rebase.

**Cost.** `log(since=)` now lists commits that it left out, or raises.

**Other ways, and wrong guesses.** Always raising `Expired` was simpler, but every follower would have to copy its branch anew after each nightly rebase.

**Test.** `RebasedNameTest.aWatchAndALogGoOnAcrossRebases` and `aWatchFromBeforeARebaseIsRefusedOnceThatPastIsGone`, and `RebaseTwinsTest`.
