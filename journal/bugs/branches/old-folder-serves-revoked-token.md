# A node on an old folder served reads to a revoked token

**Found by** a model, testing independently.

**How it showed.** A token was revoked with success. One node then got an earlier copy of its folder back, started while cut off, and served that token's weak reads of the copy.

**Cause.** Tokens are checked against the node's own copy of the catalog. The [seal](../../design/old-disks.md) knew that the folder had been put back, but only the replicas asked it.

**Fix.** While the seal is broken and the catalog has not answered since the start, the node serves only `status` and `revive`, which an operator needs when the catalog is lost.
A revoked token can still make those two calls there, if its role allowed them, and read the metrics, as a second model saw. That stays open: the node cannot tell such a token from that of an operator whose catalog is lost. A restore that leaves no trace is not noticed.

**Cost.** A node whose folder was only moved serves no weak reads if it also starts in a partition.

**Test.** `ChangesTest.aNodeOnAnOldFolderServesNoTokenUntilItHasHeardFromTheCatalog`. `aNodeOnAnOldFolderTellsARevokedTokenNoStatus` is marked as expected to fail.
