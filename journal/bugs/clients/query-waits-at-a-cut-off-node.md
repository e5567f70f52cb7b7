# A strong query waited out its timeout at a node that was cut off

**Found by** the scenarios that all three interfaces share.

**How it showed.** In the scenario of a cut, a Python query with a timeout of 120 s was still waiting at the former leader after most of a minute, with two healthy nodes in reach. The scenario took seven minutes.

**Cause.** A small first request gets a quarter of the time, and then moves on. A query gets all of it, since it may need it, and nothing else moved it. Java had the same rule.

**Fix.** In both clients, a strong transaction's first request that has all the time leaves a node which says that it is cut off, as calls outside transactions do. It does so at most twice, so a long query still ends when no node hears the catalog.

**Cost.** While the catalog has no majority, a strong query of over half a second starts up to three times. A transaction that has read already still waits for its timeout.

**Test.** `test_a_strong_query_leaves_a_node_that_is_cut_off` and `CutOffQueryTest`.
