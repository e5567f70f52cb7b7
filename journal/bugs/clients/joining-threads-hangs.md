# A program that joined all its threads hung after `commit_async`

**Found by** a model, testing independently.

**How it showed.** The usual loop over `threading.enumerate()` that joins all but daemons never ended.

**Cause.** The thread that [waits for commits at the exit](../../design/python-exit.md) is no daemon, and joins the main thread.

**Fix.** Once it has started, and the interpreter has noted that it must wait for it, it reports itself as a daemon.

**Cost.** None.

**Test.** `test_a_program_may_join_all_threads_that_are_no_daemons`. The tests of the exit show that the process still waits.
