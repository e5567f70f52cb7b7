# A driver's strong work can end its search for a fresh snapshot

**Open. Found by** a model, reading the code. It has not been shown on real nodes.

**How it shows.** A cut leaves shards of a branch on both sides. A node [sends a weak reader](bolt-stale-shard.md) to the other side, which refuses one of the program's strong transactions. The driver drops those nodes and comes back, and then gets an old snapshot, with its age.

**Cause.** The node infers from the driver's return that the others could not serve it. Bolt does not say why a driver dropped a node.

**What was weighed.** No fix was built. The other side could refuse with an error that leaves it in the table, as it does if it holds the whole branch. But strong work would then stay where it cannot succeed, for the table's five minutes, although the first side could serve it.

**Test.** `SplitBranchTest.aRefusalOfStrongWorkDoesNotEndTheSearchForAFreshSnapshot`, marked as expected to fail. The test plays the driver's part.
