# A disk that came back was erased

Found by a model, testing independently. A node started once with its volume unmounted. When the volume was back, the cluster erased its replicas: the only copy with one replica, and with three the one that a majority needed.

**Cause.** Every change of disk counted as a loss, also a change back. The node destroyed a replica as soon as the catalog listed a newer one for it, before that had any data.

**Fix.** A node that registers another disk names the incarnations on it, and those are not lost. A replica goes only when the catalog no longer lists it, which is after its group has committed its removal. A node takes on new members only while the catalog has its very disk, and a disk with replicas starts them before it has registered, since the catalog may need its vote.

**Considered.** A history of each node's disks in the catalog. It would need a bound and would know nothing of disks from before an upgrade; the disk itself knows what it holds.

**Cost.** One field in the node's row.

**Test.** `LastCopyTest`, and the campaign's fault `UNMOUNTED_DISK`.
