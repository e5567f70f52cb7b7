# Python swallowed a signal handler's OSError

**Found by** a model, testing independently.

**How it showed.** An alarm that raised `TimeoutError` with a number was lost, and the query was sent again and committed.

**Cause.** Having a number was taken as proof that an error came from the socket.

**Fix.** An error is the socket's only if all frames of its traceback are ours or those of Python's socket modules.

**Cost.** None.

**Test.** `test_connections.py`, `test_an_os_error_of_a_signal_handler_reaches_the_program`.
