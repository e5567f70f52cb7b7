# A pool's worker lost commits if another thread had used the pipeline first

**Found by** a model, testing independently.

**How it showed.** After one `write_frame` in a helper thread, 125 of the main thread's 900 `commit_async` calls landed before the pool's `SIGTERM`.

**Cause.** Only the main thread can install a signal's handler, and that was tried once, at the first commit of any thread.

**Fix.** It is installed at the main thread's first `commit_async`.

**Cost.** None.

**Still open.** A worker in which only other threads call `commit_async` has no handler, and its pool ends it at once. Installing one whenever a worker connects would make every worker that is inside a long compiled call outlive `terminate()`, so that was not done. The second case of the test is expected to fail.

**Test.** `test_a_worker_defers_its_termination_whichever_thread_committed_first`.
