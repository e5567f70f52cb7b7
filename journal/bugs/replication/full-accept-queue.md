# A full accept queue passed for a partition

**Found by.** A model, testing independently.

**How it showed.** With 599 peers dialling a frozen node, their dials timed out, and they took it for cut off. A weak read could then be served stale in a connected cluster. Its age said so.

**Cause.** A kernel whose accept queue is full drops a dial without an answer, just as a cut does. The peers filled that queue themselves: each of their lanes dialled, and again every 10 s, and a closed connection keeps its place.

**Fix.** One dial to a peer goes ahead, and the others wait for its handshake (`Approach`). It stays open for as long as the peer is silent, and is probed every second. While the peer's kernel answers those probes, no failed dial counts as a cut.
Further dials go at doubling intervals, in case a proxy holds the first.

That left 600 peers filling Linux's default of 4,096 places in ten minutes, after which a node that first dialled got nothing back. The dialler can do nothing about that, but the listener can:
it now opens 16 sockets on its port with `SO_REUSEPORT`, and the kernel spreads dials over their queues. A peer dials once more whenever the freeze has doubled, so 1,000 peers would need 65 doublings.
The first socket binds before it allows sharing, so a second node on the same port is still refused.

**What remains** is a partition, and is listed under the limits of P4: other programs may fill all 65,536 places during one freeze. A node whose first dial meets a queue that others have filled gets nothing back. It sends the same packets and receives the same none as in a cut, so the two cannot be told apart from the dial.
Other nodes cannot tell it either, since their reaching the peer is just what a partial cut looks like. A dial to a closed port would be answered, but so it is through a firewall that cuts only the peers' port. The snapshot's age is true either way, so no answer is wrong.

**Cost.** Dials that overlap take the time of two handshakes. A node has 15 more descriptors.

**Tests.** `TransportTest.aFrozenPeerStaysInReachThoughThereAreMoreDialsThanItsAcceptQueueHolds` and `aFrozenPeerStillAcceptsADialAfterFourTimesAsManyAsOneQueueHolds`. `SilentPeersTest.aPeerWhoseAcceptQueueOthersHaveFilledIsCutOffUntilThatHasRoom` checks that such a cut ends by itself. A port that drops dials is a partition to all who dial it, so that is the stated behaviour. `itIsNotTakenForCutOffAtAll` demands the opposite, and is marked as expected to fail.
