# In runAsync, a query threw once the function was repeated

**Found by** a model, testing independently.

**How it showed.** 8 of 400 contended runs ended in `IllegalStateException`.

**Cause.** The first run is on the caller's thread, and later ones were on an I/O thread, where nothing may block.

**Fix.** They run on the client's pool for retries.

**Cost.** One hand-over between threads for each repeat.

**Test.** `QueriesTest.aFunctionThatRunAsyncRepeatsMayStillQuery`.
