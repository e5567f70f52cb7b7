# A large merge makes its target unavailable

**Found by** the developers, who listed it as a limit. **This is still open.**

**Cause.** All its records get one stamp, so the target takes no commit until they are copied. Calls that wait longer than their timeout fail.

**Fix.** None yet. Readers would have to lay the spool over the layer while it drains, as they do for a staged commit.

**Cost.** None.

**Test.** `MergeProgressTest.targetOfALargeMergeTakesCommitsMeanwhile`, marked as expected to fail.
