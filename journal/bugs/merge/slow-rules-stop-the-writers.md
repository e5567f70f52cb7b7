# A slow rule stopped the target's writers

**Found by** a model that tested [an earlier fix](rules-judge-an-earlier-outcome.md) on real processes. That fix caused it, and no release has it.

**How it showed.** While a merge evaluated a slow rule, the target got another value for a prop that the merge set. Then all writers of the target got `Unavailable` for about 40 s.

**Cause.** The merge learned of the commit only as it went to freeze the target. It revised its outcome, and evaluated the rules again under the freeze.

**Fix.** After a slow evaluation the merge first follows the target. If its outcome is revised or another merge has landed, it evaluates again with the target open, up to three times in all.

**Rejected.** Starting the merge again would repeat the comparison, and the third start freezes the target for the comparison too.

**What remains.** A prop that is rewritten during each of the three evaluations, or between the last and the freeze, still holds the writers for one evaluation. Such a merge has to stop them once or never end, and now takes four evaluations instead of two.

**Tests.** `SlowRulesTest.aRevisedOutcomeIsJudgedWhileTheWritersGoOn`, and `aRepairIsNotUndone` for the verdict.
