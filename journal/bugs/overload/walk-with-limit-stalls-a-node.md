# A traversal with a limit stalled its node for 20 s

**Found by** a model, testing independently.

**How it showed.** An entity had had 200,000 links, and all but the last were removed. `traverse(limit=1)` took 22 s, against under a second without a limit. Commits on other branches timed out, and on three nodes leaders changed.
Parallel links did the same with `limit=2`.

**Cause.** There were two. The walk used what was left of its limit as its page size, so it made 200,000 reads. And it never gave way: it awaited each read, but the lane's own replica answers without a wait.

**Fix.** The page size doubles with each read. And every read now first gives way if its task has handled 4,096 records, so no other loop of reads can do the same. See [lane-steps](../../design/lane-steps.md).

**Cost.** A walk with a limit may read up to 4,096 links too many, which in a strong transaction count as read.

**Test.** `LaneTurnsTest.aWalkWithALimitGivesWayAmongManyLinksThatLeadNowhereNew`, through the simulation's limit on one step.
