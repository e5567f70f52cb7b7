# `resolve()` could not answer once the database was closed

**Found by** a model, testing independently.

**How it showed.** `with` and Java's `try` close the database before the handler runs, and `resolve()` then raised `OutcomeUnknown` for ever.

**Cause.** It asked through the closed client's connections.

**Fix.** Both clients ask through a short-lived client of the same nodes when theirs is closed, for commits and for changes to the catalog.

**Cost.** One connection for each such question.

**Test.** `OutcomesTest.aCommitIsResolvedAfterItsDatabaseWasClosed` and its namesake in `test_outcomes.py`.
