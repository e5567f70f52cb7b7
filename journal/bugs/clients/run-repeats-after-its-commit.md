# `run` repeated a function that had committed

**Found by** a model, testing independently, on b2a09857.

**How it showed.** A function called `tx.commit()`, and a read in a second transaction then raised `Expired`. One `add` landed four times, in both clients.

**Cause.** `run` went by the type of the error, and never asked what had become of its own transaction.

**Fix.** It repeats the function only if its transaction has surely not committed, and waits for a commit that is under way.

**Cost.** None.

**Test.** `JavaClientTest.runDoesNotRepeatAFunctionThatHasCommitted` and `test_run_does_not_repeat_a_function_that_has_committed`.
