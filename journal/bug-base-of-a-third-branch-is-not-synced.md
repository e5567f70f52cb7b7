# Merges on a partner are refused for want of a third branch's snapshot

**Found by** the twin histories: about a third of those with a partner have such a refusal. **This is still open.**

**Cause.** If two branches have both merged a third, that snapshot is their base. A backup carries it, but a sync carries only the branches that it names and their fork points.

**Fix.** None yet. The refusal names the base, and `--from-fork-point` now lists what it cannot judge. A sync would have to send the pinned bases of its branches as hidden copies.

**Cost.** None.

**Test.** `MergeBaseKeepingTest.branchesThatMergedAThirdBeforeTheyWereSyncedHaveABase`, marked as expected to fail.
