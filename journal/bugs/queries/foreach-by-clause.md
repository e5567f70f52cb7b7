# FOREACH ran each clause for all items before the next

**Found by** a model, testing independently.

**How it showed.** `FOREACH (i IN list | SET c.n = c.n + 1 MERGE (:Gauge {serial: c.n}))` made one gauge in place of three.

**Cause.** The body was planned as further steps after an `Unwind`, and every writing step takes all its rows first.

**Fix.** A body of several clauses is a plan of its own, applied to each item.

**Cost.** Such a body no longer fetches for many items at once.

**Test.** `ExpressionsTest.foreachRunsItsWholeBodyForEachItem`.

**A regression.** A second tester found the fix quadratic: 37 s for 20,000 nodes, against 0.6 s. Each item's plan weighed its first row, which holds the whole list. A plan now pays only for what it adds to that row (`foreachDoesNotWeighItsListForEachItem`).
