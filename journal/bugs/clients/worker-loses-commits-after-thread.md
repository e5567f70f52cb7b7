# A pool's worker lost commits if another thread had used the pipeline first

**Found by** a model, testing independently.

**How it showed.** After one `write_frame` in a helper thread, 125 of the main thread's 900 `commit_async` calls landed before the pool's `SIGTERM`.

**Cause.** Only the main thread can install a signal's handler, and that was tried once, at the first commit of any thread.

**Fix.** It is installed at the main thread's first `commit_async`. That left a worker whose main thread never calls it, which a second test showed.
There the first other thread has `faulthandler` catch the signal, which any thread may do, and the traceback that it writes to a pipe wakes the thread that waits for the commits.

**Cost.** A second thread and pipe in a worker where both kinds of thread commit.

**Weighed and dropped.** Installing a handler whenever a worker connects would make every worker that is inside a long compiled call outlive `terminate()`.
Committing before `commit_async` returns would turn a chain of callbacks into a recursion. `Py_AddPendingCall` does not reach a main thread that is waiting for its next task.
`faulthandler` alone would be less code, but it writes nothing if the signal lands in a thread of gRPC. Linux gives it to the main thread unless that blocks it.

**Test.** `test_a_worker_defers_its_termination_whichever_thread_committed_first`.
