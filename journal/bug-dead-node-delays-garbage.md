# A dead node delays all later garbage by 150 s

**Still open. Found by** a model, testing independently. Once a node has been killed for good, garbage goes 150 s later than it would. Nothing is lost.

**Cause.** The coordinator cannot tell a dead node from one that only it cannot hear. Such a node may still commit transactions of up to 120 s of age, so the fence stays that far behind.

**What a fix needs.** Shards would have to refuse all commits from a node whose lease has lapsed. That costs writes in a partial partition, to gain only promptness of collection, so I did not build it.

**Test.** `DeadNodeTest`, marked as expected to fail.
