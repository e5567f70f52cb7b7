# Nodes that had stopped became founders

Found by a model, testing independently. Two trial nodes greeted and were wiped. The cluster was founded with them, and three shards never had a leader.

**Cause.** Greeters were never forgotten.

**Fix.** The first seed calls the roll just before it founds, and drops those that do not answer with the same disk.

**Cost.** One round trip.

**Test.** `FoundingTest.nodesThatStoppedBeforeTheFoundingAreNoFounders`.
