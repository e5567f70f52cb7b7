# An old folder of a node without replicas accepted a revoked token

**Found by** a model, testing independently.

**How it showed.** Such a node's folder was copied, a token was revoked, and the node started on the copy while cut off. The token got the cluster's status. Two testers found it separately.

**Cause.** The seal tells an old folder by the batches that its log lacks. A revocation is stored in the store, and a node without replicas logs nothing, so the copy lacked none.

**Fix.** A node writes a batch to its log before it confirms a revocation. That also covers a node with replicas whose log happened to stand still between the copy and the revocation.

**Cost.** One sync on each node for each revocation. The record is of a kind that 0.4.0 reads.

**Test.** `RevokedTokensTest.anOldFolderOfANodeWithoutReplicasAcceptsNoToken`. The simulation had missed it because it breaks the seal at every restore. This test leaves the seal whole if the batches agree, as the real one does.
