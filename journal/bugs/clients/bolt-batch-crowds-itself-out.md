# An idle node refused a Bolt batch of 2 MB

**Found by** a model, testing independently.

**How it showed.** Every try was told that other requests fill the memory.

**Cause.** The message kept an account of its own until it was answered, which counted as another's.

**Fix.** Once the parameters are converted, the message is dropped and its account closed.

**Cost.** None.

**Test.** `test_bolt_faults.py`, `test_a_batch_is_not_crowded_out_by_its_own_message`.
