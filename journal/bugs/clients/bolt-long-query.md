# Over Bolt a query was stopped after a minute

**Found by** a model, testing independently.

**How it showed.** No timeout of the driver helped.

**Cause.** The thread that renews was the one that waited for the answer.

**Fix.** [`Pulse`](bolt-steady-reader.md) renews. A lone query is also repeated for as long as its timeout allows.

**Cost.** None.

**Test.** `test_scenarios.py`, `test_long_queries_and_slow_readers_outlast_the_lease`.
