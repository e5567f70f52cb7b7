# An orderly stop broke Bolt transactions off

**Found by** a model, testing independently.

**How it showed.** Transactions of 0.3 s ended in `IncompleteCommit`.

**Cause.** A stopping node gives latecomers only a moment, and a driver's table kept sending them.

**Fix.** It refuses to begin the transaction of a routing driver, with the error that takes it out of the tables, if it reaches another node.

**Cost.** A query outside a managed transaction may see that error once.

**Test.** `test_bolt_faults.py`, `test_a_node_that_is_stopping_begins_no_transaction_of_a_routing_driver`.
