# A call stayed at a frozen node for its whole timeout

**Found by** a model, testing independently.

**How it showed.** An import that began as the catalog's leader froze waited two minutes at that node, and failed.

**Cause.** After two slow failures, as during an election, a call took silence for a slow line and never moved again.

**Fix.** A call always moves in the end. After two slow failures it bears 3 s of silence, and twice as much after each further one, up to 24 s.

**Cost.** None measured.

**Test.** `OutcomesTest.slowFailuresElsewhereDoNotTieACallToAFrozenNode` and its namesake in `test_outcomes.py`.
