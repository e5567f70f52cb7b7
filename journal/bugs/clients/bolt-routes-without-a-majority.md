# Without a majority, weak reads by neo4j:// stopped

**Found by** a model, testing independently.

**How it showed.** Once its table had expired, the driver could get no other.

**Cause.** ROUTE was checked like the start of a strong transaction.

**Fix.** Only the start of one is. [The table](bolt-stale-though-fresh-nodes-answer.md) then leads back to the survivor.

**Cost.** None.

**Test.** `test_bolt_faults.py`, `test_a_routing_driver_reads_weakly_without_a_majority`.
