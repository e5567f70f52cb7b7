# Routing tables went on listing a frozen node

**Found by** the scenarios that all three interfaces share.

**How it showed.** In the scenario of a freeze, the driver was found waiting in the handshake of a new connection. The kernel accepts that, and the hint of 20 s comes only after it.

**Cause.** A table left out the nodes that its lane knew to be silent. A lane that never called the node did not know.

**Fix.** The node pings those that it is about to list, and leaves out any that has not answered in 250 ms. If none has, it lists them all, lest a slow node leave a driver with only itself.

**Cost.** A round trip for each table, and 250 ms while a node is frozen. A driver that opens a connection in the first 5 s of a freeze still waits for its `connection_acquisition_timeout`.

**Test.** `test_bolt_faults.py`, `test_no_lane_lists_a_frozen_node`.
