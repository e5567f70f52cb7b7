# Java's inspector stalled the client from a callback

**Found by** a model, testing independently. `db.inspector().diff` in a future's callback did not throw, as other blocking calls do. It held the I/O thread, and other threads' calls hung with it.

**Cause.** The inspector calls from worker threads, so the check never saw the I/O thread that waited for them.

**Fix.** The check runs before work is handed to those threads. Nothing else was tried, and it costs nothing.

**Test.** `FailoverTest.theInspectorRefusesToBlockACallback`.
