# A dead node delays all later garbage by 24 hours

**Still open. Found by** a model, testing independently. Once a node has been killed for good, garbage and old versions stay for 24 hours, until the node is retired. A retired node is given up after 150 s of silence. Nothing is lost.

**Cause.** The coordinator cannot tell a dead node from one that only it cannot hear. Such a node may have transactions of up to 24 hours of age, so the fence stays that far behind.
The delay was 150 s when it was found. It grew with the fix for [sweeps that harmed open transactions](sweep-harms-open-transactions.md).

**Why no fix keeps both promises.** Take two executions. In one a node dies. In the other it is cut off, with a client whose transaction has just read an entity from its replica, and that client goes on renewing it. The other nodes see the same in both, and the read sent them nothing.
Collecting the entity after 150 s removes what an open transaction holds, in the second. Ending that transaction by a lease breaks the interface's promise that it stays open while its client lives. Waiting breaks the 150 s in the first. Only waiting costs nothing but room.

**What could be narrowed.** The silent node cannot hold an entity that was created after its last contact with any node. To use that, every node would have to report its contacts, and one that returns would have to distrust all its snapshots until it is fenced.
Older garbage and old versions would stay as before, so I did not build it. A refused connection does not prove a death, since a firewall or proxy refuses too.

**Test.** `DeadNodeTest`, marked as expected to fail.
