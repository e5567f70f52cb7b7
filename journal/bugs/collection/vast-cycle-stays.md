# A garbage cycle whose ids do not fit in memory stays

**Found by** the developers, who listed it as a limit. **This is still open.**

**Cause.** A cycle must go in one commit, and the sweep holds the ids of that commit on one heap. Other garbage of that size goes in slices.

**Fix.** None yet. It takes about 3 million connected entities for each GiB of heap, costs only room, and the pass reports it.

The flags could stand in for the ids, since they are in the store: flag all that is unmarked, then scan the layer for flags, and stage their removal if every source of each is flagged too. That takes several scans of the whole layer,
and a new way to spare what is downstream of a rescued entity. It was not built: a mistake in it would delete live data, to win back room.

**Cost.** None.

**Test.** `PassTest.cycleWhoseIdsDoNotFitInMemoryGoes`, marked as expected to fail.
