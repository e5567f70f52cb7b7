# Java's `run` did not retry a conflict that `join()` had wrapped

**Found by** a model, testing independently.

**How it showed.** A function that read by `getAsync(...).join()` ended in a `CompletionException`.

**Cause.** `Runner.run` caught only `BranchgraphException`.

**Fix.** It looks inside a `CompletionException`, for conflicts and for lost nodes. An error that is not retried is thrown as the function threw it.

**Cost.** None.

**Test.** `OutcomesTest.runRetriesAConflictThatJoinHasWrapped`.
