# A frame of a fork with flagged garbage halted every node

**Found by** a model, testing independently.

**How it showed.** `entities_frame` on a fork with thousands of records of its own, and one entity that the collector had flagged, stopped its node with a broken invariant. The client then tried the other nodes.

**Cause.** The function that finds a fork's changes returned null for a flag. Small pages are worked out on the lane, where that is fine. Large ones go to a worker, whose promise cannot hold null.

**Fix.** It returns an `Optional`. `RequestBudget.compute` now rejects null for small work too, so that any test would show this mistake. I found no other work for a worker or a fiber that can return null.

**Cost.** None.

**Test.** `RevivalTest.soDoChangesThatAreTooManyToBeWorkedOutOnTheLane`.
