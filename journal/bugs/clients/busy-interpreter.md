# A transaction expired while Python ran compiled code

**Found by** a model, testing independently. One call of 70 s that holds the interpreter's lock ended the open transaction with `Expired`.

**Cause.** The renewals come from a Python generator, which needs that lock.

**Fix.** The client turns on gRPC's own pings, which its native threads send, and says so in the header `branchgraph-pings`. The node renews such a session whenever its connection has been heard.
Without the header, pings renew nothing, since they may be a proxy's. A stopped process sends none, so its transactions still end.

**Cost.** A ping every 15 s on a connection that is otherwise silent. A transaction of a stopped client may last up to 10 s longer.

**Test.** `test_busy_interpreter.py`.
