# A driver's strong work can end its search for a fresh snapshot

**Open. Found by** a model, reading the code. It has not been shown on real nodes.

**How it shows.** A cut leaves shards of a branch on both sides. A node [sends a weak reader](bolt-stale-shard.md) to the other side, which refuses one of the program's strong transactions. The driver drops those nodes and comes back, and then gets an old snapshot, with its age. A weak query that needs both sides does the same, and so does work on another branch.

**Cause.** The node infers from the driver's return that the others could not serve it. Bolt does not say why a driver dropped a node.

**Why it stays.** The first node sees the same bytes from a driver that could not connect and from one that was turned away, and must serve the first. They differ only if the other side never turns a driver away, and holds it until the table expires. But that table must outlast a connection timeout for each node, or a driver whose packets are dropped is never served. So all work that needs the first side would fail for minutes, and a weak scan of both sides for as long as the cut lasts. That breaks the promise that weak reads stay available, to spare a snapshot that says how old it is.

**What else was weighed.** A short table first and a long one later doubles the wait when machines are simply off, which is the common case. Believing only the work that was refused fails with two threads, since either may be the one that comes back.

**Verdict.** It is a limit and no fault: weak reads may lag in a partition, and the summary has the true age. To refuse this driver too would leave it no node.

**Test.** `RoutingTest.aDriverThatTheOtherSideHasTurnedAwayIsServedHere`, which plays the driver's part.
