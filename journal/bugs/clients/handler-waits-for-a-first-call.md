# A signal handler that waited for another thread's first call hung

**Found by** a model, reading the code.

**How it showed.** A handler ran while the main thread held the socket's lock, and waited for a thread that needed the lock.

**Cause.** The main thread keeps off a socket only once another thread has used it.

**Fix.** No thread on which a call depends waits for the main thread's hold for more than about a second. It ends the connection, and the calls go on as after a lost node. The end is announced before the socket is closed, which needs the lock too. A handler that only sleeps ends nothing.

**What did not work.** Weighed and not built: a connection for the main thread alone would double the connections of threaded programs, and a transaction can still pass between threads.

**Cost.** The interrupted transaction is `Unavailable` if it had read before.

**Test.** `test_interrupts.py`, `test_a_signals_handler_can_wait_for_another_threads_first_call`.
