# A rebase dropped late commits of a branch that had merged with its parent

**Found by** a model, trying to break [the fix for held writers](rebase-holds-writers.md). No release had it.

**How it showed.** One side changed a prop from 1 to 2, and was merged into the other. A writer set it to 1 on the fork during a large rebase. Afterwards it was 2, for about 50 of 70 acknowledged commits.

**Cause.** The check of late commits took the old fork point for the base, though the base was that merge. So the 2 passed for the parent's change, and the new code wrote it over the draft's right value. Its seeded test had no merges.

**Fix.** The check finds its base as the merge does. It also no longer writes: where it disagrees with the merge of the late commits, the branch is merged anew. So a wrong prediction cannot undo a commit.

**Cost.** A late change back to the base's value, and with several bases any late prop that the parent has changed, now cause another merge.

**Test.** `RebaseBesideWritersTest.latePropsAreJudgedFromTheLastMergeWithTheParent`. The seeded test now has merges.
