# An idle node refused a Bolt batch of 2 MB

**Found by** a model, testing independently.

**How it showed.** Every try was told that other requests fill the memory.

**Cause.** The message kept an account of its own until it was answered, which counted as another's.

**Fix.** Once the parameters are converted, the message is dropped and its account closed.

**Cost.** None.

**Test.** `test_scenarios.py`, `test_a_large_batch_fits_an_idle_node`.
