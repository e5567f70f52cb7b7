# Over Bolt, a node that lacked only a shard's majority served an old snapshot

**Found by** a model, reading the code.

**How it showed.** Of five nodes, two were cut off that held a majority of a fork's shard and not of the catalog. A driver that reached all five read a snapshot of 25 s ago, while those two had a fresh one.

**Cause.** [Steering](bolt-stale-though-fresh-nodes-answer.md) went only by whether the node heard the catalog.

**Fix.** A node also asks which of the branch's shards have their majority out of reach. While there is one, it refuses a routing driver stale snapshots, and its table sends that driver to those replicas. Weak transactions then set `fresh_only`, as our clients do, so a shard with no replica in reach is refused at once too. A driver that still comes after 6 s was sent by another node, and gets the error that takes this one off its table. What a machine has tried is kept for each branch that this side holds a part of.

A node with none of the branch's shards [now sends drivers on at once](bolt-driver-is-stranded-too-soon.md).

**What did not work.** Weighed and not built: sending every driver to the missing replicas at once. If those machines are off, programs that never read weakly would wait out a connection timeout for each. So a node waits until it has had to refuse. Only the router can change a table, so it lists itself alone until then, and is sure to be the one that refuses.

**Cost.** While a shard has no majority in reach, each driver uses one node for that branch. A weak reader waits for up to two tables of 5 s before it is sent on, and its strong transactions in the same access mode follow it there. Nodes that refuse those count as tried, so on a branch with shards on both sides such a program may still get an old snapshot, with its age.

**Test.** `test_bolt_faults.py`, `test_nodes_that_hear_the_catalog_send_a_driver_to_a_shards_majority`. Two older tests there had accepted an empty graph as the stale snapshot. They now wait for every replica, and demand its exact value.
