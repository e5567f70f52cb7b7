# A large merge committed what its rules had not seen

**Found by** a model, testing independently on real processes.

**How it showed.** A merge closed a loop with a link that the target had got seconds before. Another wrote a bad value back over its repair. Two merges together broke a rule that was made while the larger was comparing.

**Cause.** The rules were evaluated at the stamp from before the comparison. After that the merge followed the target's commits, and even revised its outcome.

**Fix.** The merge takes up the rules and its turn, follows the target, and only then evaluates. Once the target is frozen it evaluates again if the outcome was revised or another merge has landed, and for any commit if the first evaluation took at most 3 s.
A small merge had a shorter gap of the same kind. It now counts its whole target as read, and becomes a large one after three tries.

**What remains.** A plain commit during a slower evaluation counts as if it had come after the merge. To close that, slow rules would stop all writers for as long as they take, for commits that rules do not bind anyway.

**Cost.** A refusal comes after the outcome is staged. Merges into a busy target with rules become jobs, and hold its writers for one more evaluation.
A model that tested the change ran four mergers and two writers (about 80 commits a second) against a target with one cheap query rule, on one node for 25 s, on a busy machine:

| | Merges | Longest merge | Writers' slowest 1% |
| --- | --- | --- | --- |
| 0.6.0 | 1,074 | 0.3 s | 13 ms |
| With the fix | 191 | 8.9 s | 83 ms |

This cost stands. To win it back, a small merge would have to count as read only what its rules read, so that unrelated commits do not overtake it. The rules read through transactions of their own, and that was not tried.

**Wrong guess.** The first tests closed a loop of two links, and passed on the old code. The late link touched the ends of the merged one, which seems to have made the merge start again.

**Tests.** `RulesTest.aLargeMerge…`, `aSmallMerge…` and `aRuleThatIsMadeDuring…`. `SlowRulesTest.aPlainCommitIsJudgedToo` shows what remains, and is expected to fail.
