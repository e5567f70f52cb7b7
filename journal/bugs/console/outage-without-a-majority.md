# Open: status omits an outage that left no majority

**Found by** a model, testing independently.

**How it showed.** Three of four outages of two nodes in three were missing under "In the last day".

**Cause.** Only the catalog's leader takes attendance, and there is none meanwhile. A new leader knows nothing of the time before.

**Fix.** None was tried yet. The survivor would have to remember whom it missed, and report that.

**Cost.** None.

**Test.** `RecentTroubleTest.namesNodesWhoseLossLeftNoMajority`, expected to fail.
