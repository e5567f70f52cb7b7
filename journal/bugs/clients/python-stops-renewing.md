# Python stopped renewing after one failed call

**Found by** a model, testing independently.

**How it showed.** After a timed-out call, a transaction expired while compiled code held the interpreter.

**Cause.** Reconnecting cancelled the stream that makes gRPC ping, and only a new transaction or call opened another.

**Fix.** Reconnecting opens it.

**Cost.** None.

**Test.** `test_connections.py`, `test_an_open_transaction_keeps_its_pinger_after_a_failed_call`.
