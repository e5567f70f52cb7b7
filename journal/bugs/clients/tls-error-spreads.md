# Under TLS, a dead node's error broke a Python program's other connections

**Found by** CI.

**How it showed.** `test_tls_and_the_loss_of_a_node` failed once in CI. After one node was killed, Neo4j's driver reported a broken pipe on both live nodes, and had no router left. Of 24 drivers that were started at once on one cluster, 8 failed so.

**Cause.** The nodes closed nothing. The driver's log showed each error within a millisecond of the request, and only on connections that it had opened earlier. Python's `ssl` leaves a failed write's error in OpenSSL's queue for that thread, and the next read that has to wait, on any connection, raises it ([CPython issue 148594](https://github.com/python/cpython/issues/148594)). A handshake clears the queue. So the test failed only when a slow first query had left the driver with a connection to every node. Our own client uses `ssl` too, and lost healthy sessions in the same way.

**Fix.** After any error on its socket, our client starts a handshake in memory, which clears the queue. A node cannot do that for a driver. The manual gives the driver's setting `liveness_check_timeout=0`, with which it replaces such a connection and keeps the node.

**What did not work.** The first guesses were all in the node: a sign-in refused during the election, a token that a lagging node lacked, and the keep-alives. The log's plain address, where a new router would have had a resolved one, showed that the connections were old. Two ways for a node to help were weighed. Another spelling of a router's address would force a handshake, but fails the check of its certificate. Another port for routers would need new firewall rules everywhere. An unread session ticket clears the queue too, so a node might leave a key update behind each reply. That was not built, since every transaction of every driver would pay for a bug of some Pythons.

**Cost.** None while no connection fails.

**Test.** `test_tls.py`, `test_a_connection_that_breaks_takes_no_other_with_it`. `test_tls_and_the_loss_of_a_node` now connects to every node first, which made it fail at once. It has one driver with that setting, and one with defaults whose queue is cleared when it closes a socket. Nothing else changed between its failing and its passing. The test after it shows the bug with a default driver, and is expected to fail on a Python that has it.

**A second cause, on a slow machine.** A review asked whether that explained every failure under load, and it does not. At a load of over 200, 42 drivers each used all nodes in turn, and then the first node was killed. Three of the 14 with `liveness_check_timeout=0` failed for good with "Unable to retrieve routing information". They were of the group that had been idle longest, and logged no error of a live node.
The driver drops a table 30 s after its expiry, which is 35 s after its last use here, and is left with its first address: the dead node. The test's first driver waits for the second one's work, so a slow enough machine fails it.
The wrong guess was that a liveness check whose reply is already there leaves the stale error for the next read. Fourteen drivers that were made to wait for each such reply all passed.
So did 14 with default settings and a resolver that names all nodes, two of them after losing all their connections to the bug in `ssl`. The manual now gives that resolver. A longer life for tables would only put the moment off, and would keep drivers on nodes that have left.
The test now decides when tables are forgotten. It checks that a driver without the resolver is then stranded, and that one with it goes on.

**A third failure.** At a load of 300, the driver that had only `liveness_check_timeout=0` reported the dead node's broken pipe on both live nodes, dropped them, and was left with its first address, the dead one. So that setting alone is not enough; why its check let the error through was not traced.
The manual now gives the resolver beside it, and so does the test. The driver that must be stranded without a resolver is now the default one. The bug in `ssl` stays a known issue.
