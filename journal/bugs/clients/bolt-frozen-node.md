# A driver waited for ever at a frozen node

**Found by** a model, testing independently.

**How it showed.** A query with a timeout of 5 s had not returned after 140 s.

**Cause.** Drivers limit their wait only if HELLO is answered with a hint.

**Fix.** The hint is 20 s, and `Pulse` sends an empty chunk every 2 s while a request is answered.

**Cost.** A third virtual thread for each connection.

**Test.** `test_bolt_faults.py`, `test_a_driver_gives_up_on_a_frozen_node`.
