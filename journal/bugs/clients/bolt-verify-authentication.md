# `verify_authentication` raised with `neo4j://` and a good token

**Found by** a model, testing independently.

**Cause.** The drivers ask for the routes of the database `system`, which the node took for a missing branch.

**Fix.** If no branch has that name, its table lists all nodes that answer. A transaction on it still fails.

**Test.** `test_a_routing_driver_verifies_a_token`.
