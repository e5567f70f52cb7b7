# A full accept queue passes for a partition

**Found by.** A model, testing independently.

**How it showed.** With 599 peers dialling a frozen node, their dials timed out, and they took it for cut off. A weak read may then be served stale in a connected cluster. Its age says so.

**Cause.** A kernel whose accept queue is full drops a dial without an answer, just as a cut does.

**Still open.** A dial to a closed port of that host would get an answer, but so it does through a firewall that cuts only the peers' port, and then no weak read would be served in such a partition. A higher `net.core.somaxconn` moves the limit.

**Tests.** `TransportTest.aFrozenPeerWhoseAcceptQueueIsFullIsStillInReach`, marked as expected to fail.
