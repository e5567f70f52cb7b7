# A large merge makes its target unavailable

**Found by** the developers, who listed it as a limit. **This is still open.**

**Cause.** All its records get one stamp, so the target takes no commit until they are copied. Calls that wait longer than their timeout fail.

**Fix.** None yet. The spool could be put into a stage on the target's shards before the freeze, so that the decision only names it. But stages were made for tombstones. Reads of one return no content, the index of types does not know its headers,
and pruning does not wait for it to drain. Each of these would turn a stall into a wrong answer, and there was no time to change and test them.

A large delete is staged already, and locks its branch only for the step that commits it.

**Cost.** None.

**Test.** `MergeProgressTest.targetOfALargeMergeTakesCommitsMeanwhile`, marked as expected to fail.
