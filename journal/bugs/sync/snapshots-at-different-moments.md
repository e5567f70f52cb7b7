# A merge undid a commit that fell between the snapshots of two nodes

**Found by** a model, by reading, and then shown in the simulation.

**How it showed.** One node's disk was copied while it ran. A commit went to that node, a later one to another, and then the other was copied. The cluster ran on these copies, a partner forked a study, and the newer folders came back. Merging the study undid the first commit, with no conflict.

**Cause.** A timeline had one stamp for where it left its parent: the last commit of any shard. The first commit lay below it, and passed for one that the study had had and changed back.

**Fix.** A [timeline](../../design/timelines.md#one-stamp-for-each-shard) records each shard's last commit. Two histories part where one shard of the study's fell short.

**Cost.** Up to a kilobyte for each of the last 33 timelines. With commits on over 64 shards, a rescue onto running snapshots is refused if the lost history had restarted since.

**Still open.** If a sync falls between the two snapshots, and the catalog is in the later one, the source does not notice that it has lost a commit which it sent. The mirror keeps that commit, also through a take-over, until it is deleted and synced afresh. A cluster needs more nodes than replicas for this.

**Tests.** `RunningCopiesTest`.
