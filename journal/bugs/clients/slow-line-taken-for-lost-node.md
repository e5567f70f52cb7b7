# A slow line was taken for a lost node

**Found by** a model, testing independently.

**How it showed.** At 20 Mbit/s, a transaction that read and then wrote 4 MiB was always refused with "it fell silent".

**Cause.** Pings share the stream with the data, so their answers queue behind a large message. A first request also got only a quarter of the timeout, whatever its size.

**Fix.** After 0.25 s of silence the client opens a second connection, which carries only pings, and leaves the node only if that is silent too. A first request of over 256 KiB gets the whole timeout.

**Cost.** One more connection to each node that has been late. If one connection dies silently while the node answers new ones, the calls on it move after 0.4 of the timeout, not after a second. A reply that takes longer than that is still given up.

**Tried, or weighed and dropped.** An allowance by the size of the request knows nothing of replies, and would make every import wait many seconds at a node that is really frozen. The first form believed the second connection without limit, and a model, testing it independently, showed that calls on a connection which a firewall had forgotten then failed. Now only a large request that is still unanswered earns that (`aConnectionThatHasDiedAloneIsLeftWithinTheTimeout`). A ping on another stream of the same connection queues in the same socket.

**Test.** `OutcomesTest.aNodeWhoseAnswersQueueBehindALargeRequestIsNotLeft` and its namesake in `test_outcomes.py`.
