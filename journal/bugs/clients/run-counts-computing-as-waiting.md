# `run` did not retry a lost node after a long computation

**Found by** a model, testing independently.

**How it showed.** A function that computed for 6 s while its node was killed raised `Unavailable`, in both clients.

**Cause.** `run` gives up if the cluster has used up half of the timeout, and measured that from the start of the function.

**Fix.** It measures the call that failed.

**Cost.** None.

**Test.** `OutcomesTest.aLongComputationDoesNotKeepRunFromLeavingALostNode` and its namesake in `test_outcomes.py`.
