# Usage errors that a command found itself exited with 1

**Found by** a model, testing independently.

**How it showed.** `import` without files, `put x novalue`, `--max-depth -1` and others.

**Cause.** Only the parser's errors were mapped to 2.

**Fix.** What a command refuses before it looks for the cluster is a `UsageException`.

**Cost.** None.

**Test.** `FileCommandsTest.badUsageExitsWithTwo`.
