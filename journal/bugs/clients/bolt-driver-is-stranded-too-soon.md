# A Bolt driver sometimes settles for an old snapshot (open)

**Found by** the test suite.

**How it showed.** On a saturated machine, a driver that read weakly in both access modes got a snapshot that was 31 s old, though it reached the fresh replicas.

**Cause.** Not traced. By the code, a node infers from an early request for a table that the driver has tried all others. A driver that was sent away for one mode only can come back early for the other.

**Fix.** None was tried yet.

**Cost.** None.

**Test.** `test_nodes_that_hear_the_catalog_send_a_driver_to_a_shards_majority`. It usually passes, so its mark is not strict, and it guards nothing for now.
