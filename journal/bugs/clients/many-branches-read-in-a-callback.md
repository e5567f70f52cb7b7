# Reading a query of many branches in a callback hung the Java client

**Found by** a model, testing independently.

**How it showed.** A callback read the rows of a query over 100 branches. It should have thrown, as other blocking calls there do. It never ended, and neither did later calls.

**Cause.** `BranchesQuery` waits for threads that run the next branches. Those make the blocking calls, so the check for callbacks did not see the caller. They needed the I/O thread that waited for them.

**Fix.** It makes the check itself before it starts them. That costs nothing.

**Test.** `BranchesQueryTest`.
