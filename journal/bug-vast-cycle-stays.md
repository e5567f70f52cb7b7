# A garbage cycle whose ids do not fit in memory stays

**Found by** the developers, who listed it as a limit. **This is still open.**

**Cause.** A cycle must go in one commit, and the sweep holds the ids of that commit on one heap. Other garbage of that size goes in slices.

**Fix.** None yet. It takes about 3 million connected entities for each GiB of heap, costs only room, and the pass reports it.

**Cost.** None.

**Test.** `PassTest.cycleWhoseIdsDoNotFitInMemoryGoes`, marked as expected to fail.
