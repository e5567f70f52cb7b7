# A worker's OutcomeUnknown could never be resolved

**Found by** a model, testing independently.

**How it showed.** In the parent of a pool, `resolve()` raised the same error for ever.

**Cause.** Pickling kept only its text.

**Fix.** It keeps the question and the config, and `resolve()` connects for as long as it asks, as it does after `close()`.

**Cost.** The pickled error contained the token, [until that was withheld](pickled-error-holds-the-token.md).

**Test.** `test_outcomes.py`, `test_an_unknown_outcome_can_be_resolved_in_another_process`.
