# A Bolt driver sometimes settled for an old snapshot

**Found by** the test suite.

**How it showed.** On a saturated machine, a driver that read weakly in both access modes got a snapshot that was 31 s old, though it reached the fresh replicas.

**Cause.** A node took any early request for a table as proof that the driver had lost the other side. The drivers' source shows more reasons for one, and the first fits the failure:

- The table had sent only reads away. The node then refused a write with the error that removes it from the table.
- A session without a database's name asks each time.
- A busy node, or one in an election, gave that same error.
- A cut-off node that held a whole branch sent its drivers to the majority, which had to turn them away. The Python driver then drops those nodes for all its databases.

**Fix.** Only `Routing` gives the error that removes a node, when it stops or the work needs another side. A node that cannot serve a branch sends both modes on at once, and one that has all of it keeps them. A request counts only if the last thing seen of the driver on that connection was such a table, for all the modes that were refused. The node stores which nodes were lost, so a new one beyond the cut is still tried.

**What did not work.** Weighed and not built. Never serving a routing driver an old snapshot needs no state, but ends weak reads on the minority's side, which is a promise too. Listing the others as routers would probe them without any refusal, but the Python driver asks routers in no fixed order. Keeping all state for each connection fails with pools, where the table is fetched on another connection than the one refused. [One case remains](bolt-strong-work-ends-a-search.md).

**Cost.** `Unavailable` has the code `Neo.TransientError.Database.DatabaseUnavailable`, so the Python driver raises `TransientError` and not its subclass, and may try the same node again. While a branch lacks some shards its tables last 1 s, and in a cluster of over eight nodes they name one router.

**Test.** `RoutingTest`. `test_nodes_that_hear_the_catalog_send_a_driver_to_a_shards_majority` is an ordinary test again.
