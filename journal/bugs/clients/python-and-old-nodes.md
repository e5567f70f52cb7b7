# Python reported a healthy cluster of 0.3.2 as down

**Found by** a model, testing independently.

**How it showed.** Two pages promised that it works there.

**Cause.** Since 0.4.0 the client speaks a session protocol that those nodes hang up on.

**Fix.** The error says that nodes before 0.4.0 hang up so, and the pages say to prepare an upgrade with that release's own client.

**The steps, as run.** On three nodes of 0.3.2, a Python and a Java program used that release's clients. We took a backup, stopped all nodes, started them on 0.4.1, and ran `upgrade finish`. Both programs worked at each stage, and with the new clients from the restart on. A writer that ran throughout had 168 commits acknowledged, and 168 stored. 0.3.2 restored the backup. The run showed that the new Java client lacked the hint, which it now has too. TLS was not tried.

**What did not work.** A fallback to sessions over gRPC would be a second transport, kept only for old clusters.

**Cost.** None.

**Test.** `test_connections.py`, `test_a_node_that_hangs_up_unasked_may_be_of_an_old_release`, and `OldNodeTest`.
