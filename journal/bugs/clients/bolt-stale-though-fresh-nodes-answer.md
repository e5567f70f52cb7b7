# Weak reads over Bolt gave a cut-off node's old snapshot

**Found by** a model, testing independently.

**How it showed.** A third of the reads were old, and nothing told them apart, though the driver reached two fresh nodes.

**Cause.** Our clients ask the other nodes before they settle for an old snapshot. A driver does not, and the node did not either.

**Fix.** `Routing` steers it. A cut-off node refuses a routing driver a stale snapshot with a transient error, and gives it a table of only the nodes that it cannot reach. If the driver asks again before that table expires, it has reached none, and its machine may read here for a while. Nodes leave out of their tables those that they cannot reach. A stale result has its age in the summary.

**What did not work.** `DatabaseUnavailable` would take the node out of the tables at once. By the Python driver's source it takes it out as a router too, so a driver whose first address is dead would never return. The first version refused only once the node knew that it was cut off, and its test then met a snapshot of unknown age in the first seconds. So a connection's first 10 s of staleness are refused too.

**Cost.** Tables last 5 s in place of 30. A driver on the minority's side must try the others first, and again now and then: a second if they are dead, but its connection timeout for each if packets are dropped. A node that lacked only a shard was [mended later](bolt-stale-shard.md).

**Test.** `test_bolt_faults.py`, `test_a_stale_snapshot_is_only_for_a_driver_that_has_no_other_node`.
