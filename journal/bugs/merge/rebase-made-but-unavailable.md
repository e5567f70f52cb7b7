# A rebase that was made raised `Unavailable`

**How it showed.** A Python client's only node was killed at the end of a rebase. The call raised `Unavailable`, which promises that nothing was committed, but the branch had been rebased.

**Cause.** The reply names the new branch, and the client then looks it up. That second call's error was passed on as the rebase's.

**Fix.** Both clients raise `OutcomeUnknown`, and say to look the name up again. If the reply described the new branch, neither would need it.

**Test.** `test_a_rebase_that_was_made_is_not_reported_as_unavailable` in `test_log.py`, and `RebaseOutcomeTest`.
