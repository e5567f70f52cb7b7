# A Java client with several streams did not outlive its config's nodes

**Found by** a model, testing independently.

**How it showed.** With `withStreams(8)`, four of an idle client's six reads timed out at a retired node.

**Cause.** Each stream has its own pool of nodes, which learned only from its own sessions. A pool that had none knew only the config.

**Fix.** What any session hears of nodes goes to all pools.

**Cost.** An unconnected entry for each node in each pool.

**Test.** `OutcomesTest.everyStreamKnowsTheNodesThatOneHasHeardOf`.
