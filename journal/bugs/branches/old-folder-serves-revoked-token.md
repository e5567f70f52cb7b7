# A node on an old folder served reads to a revoked token

**Found by** a model, testing independently.

**How it showed.** A token was revoked with success. One node then got an earlier copy of its folder back, started while cut off, and served that token's weak reads of the copy.

**Cause.** Tokens are checked against the node's own copy of the catalog. The [seal](../../design/old-disks.md) knew that the folder had been put back, but only the replicas asked it.

**Fix.** While the seal is broken and the catalog has not answered since the start, the node serves only `status` and `revive`, which an operator needs when the catalog is lost.
A revoked token could still make those two calls there and read the metrics, as a second model saw. After a rollback of the whole machine, which left no trace, it could read the graph.

**A second fix.** [Every boot breaks the seal](../../design/boots.md#tokens), and such a node accepts no token at all until it has heard the catalog, or a peer that is not in doubt. An operator shows the node's own key instead.

**Cost.** A node that boots in a partition serves no weak reads, unless its side has such a peer.

**Test.** `ChangesTest.aNodeOnAnOldFolderServesNoTokenUntilItHasHeardFromTheCatalog`. `aNodeOnAnOldFolderTellsARevokedTokenNoStatus`, `BootTest` and `PowerCutTest`.
