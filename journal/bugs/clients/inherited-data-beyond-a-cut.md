# A weak read waits for inherited data beyond a cut (open)

**Found by** the test suite.

**How it showed.** The five-node test of Bolt's routing timed out in two of seven runs. In the one that was traced, the pair that had the fork's majority held no replica of the gauge's shard in `main`.

**Cause.** Only a branch's own layer is checked for a cut. Clients are sent to the side where that is fresh, and the read of the inherited layer then waits for its deadline.

**Fix.** None was built. The test now chooses a pair that has a copy of all of `main`, since no side could give its expected answer otherwise.

**What did not work.** Weighed: refusing at once if no replica is in reach would also refuse what a cache or an image can serve, and so give an old snapshot where a fresh one exists. Refusing after a wait needs the clients too, which fall back to the first node that refused.

**Cost.** None.

**Test.** `InheritedBeyondCutTest`, marked as expected to fail.
