# The advice of a limited diff merged everything

**Found by** a model, testing independently on real processes.

**How it showed.** `diff main...wet --type Dam` showed one dam, and the command that it offered also merged the fork's simulated flows.

**Cause.** `DiffCommand` built the advice from the names alone.

**Fix.** `SelectionOptions` gives its own arguments back, quoted for a shell.

**Test.** `test_review.py::test_the_advice_of_a_limited_diff_merges_just_that`, which runs the advice.
