# A large merge committed what its rules had not seen

**Found by** a model, testing independently on real processes.

**How it showed.** A merge closed a loop with a link that the target had got seconds before. Another wrote a bad value back over its repair. Two merges together broke a rule that was made while the larger was comparing.

**Cause.** The rules were evaluated at the stamp from before the comparison. After that the merge followed the target's commits, and even revised its outcome.

**Fix.** The merge takes up the rules and its turn, follows the target, and only then evaluates. Once the target is frozen it evaluates again if the outcome was revised or another merge has landed, and for any commit if the first evaluation took at most 3 s.
A small merge had a shorter gap of the same kind. It now counts its whole target as read, and becomes a large one after three tries.

**What remains.** A plain commit during a slower evaluation counts as if it had come after the merge. To close that, slow rules would stop all writers for as long as they take, for commits that rules do not bind anyway.

**Cost.** A refusal comes after the outcome is staged. Merges into a busy target with rules become jobs, and hold its writers for one more evaluation.

**Wrong guess.** The first tests closed a loop of two links, and passed on the old code. The late link touched the ends of the merged one, which seems to have made the merge start again.

**Tests.** `RulesTest.aLargeMerge…`, `aSmallMerge…` and `aRuleThatIsMadeDuring…`.
