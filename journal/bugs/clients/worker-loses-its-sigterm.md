# A Python worker could lose its SIGTERM

**A hang. Found by** CI on a loaded machine: `test_a_worker_defers_its_termination_whichever_thread_committed_first` waited for its worker for ever.

**How it showed.** The worker's stacks had the thread that waits for the signal still reading its pipe, with no signal pending.

**Cause.** If only other threads than the main one have committed, the client catches SIGTERM through `faulthandler`, and takes its traceback as the wake-up. A thread that is just starting
can take a signal that is pending for the process before Python knows that thread, and `faulthandler` then writes nothing. That this is what happened in CI is inferred. A program that starts threads in a loop lost 25 of 300 signals so.

**Fix.** The client's threads start with SIGTERM blocked, and unblock it as their first step. The same program then lost none of 300.
A traceback of all threads would always be written, but reads running threads' frames without a lock, and a crash there would lose the commits that the wait is for.

**What is left.** A thread that the program itself starts in that very moment can still take the signal. It is in the known issues.

**Test.** `test_a_thread_of_the_client_starts_with_sigterm_blocked_and_runs_without`. The test that hung now fails after two minutes instead.

**A bug of the fix,** found by CI before any release. Ctrl-C while a thread was being started could leave SIGTERM blocked in the starting thread for good, and in the workers that it then spawned.
Three tests of `test_workers.py` failed in one process, which the tests of interrupts would leave in that state. The mask is now noted before it changes, and restored again if the restoring is interrupted.
That costs one more system call a thread. `test_an_interrupt_while_a_thread_starts_leaves_sigterm_unblocked` interrupts at every point, and failed before.
