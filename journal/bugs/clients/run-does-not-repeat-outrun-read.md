# `run` did not repeat a weak read that a sweep had outrun

**Found by** a model, when it measured the cost of the fixes.

**How it showed.** In one of three runs of the night with a killed node, two weak traversals ended in `Expired`, and the benchmark's checks failed.

**Cause.** Such a read had first raised `Conflict`, which `run` repeats. That became `Expired`, since a weak transaction never conflicts, and nothing repeated it.

**Fix.** `run` repeats a transaction after `Expired`, up to three times, in both clients.

**Cost.** The clients of 0.2.0 still raise it.

**Test.** `OutcomesTest.runRepeatsATransactionThatASweepHasOutrun` and its namesake in `test_outcomes.py`.
