# A dead node delays all later garbage by 24 hours

**Still open. Found by** a model, testing independently. Once a node has been killed for good, garbage and old versions stay for 24 hours, until the node is retired. A retired node is given up after 150 s of silence. Nothing is lost.

**Cause.** The coordinator cannot tell a dead node from one that only it cannot hear. Such a node may have transactions of up to 24 hours of age, so the fence stays that far behind.
The delay was 150 s when it was found. It grew with the fix for [sweeps that harmed open transactions](bug-sweep-harms-open-transactions.md).

**What a fix needs.** A node whose lease has lapsed would have to end its transactions, and shards would have to refuse its commits. That costs writes in a partial partition, to gain only promptness of collection, so I did not build it.

**Test.** `DeadNodeTest`, marked as expected to fail.
