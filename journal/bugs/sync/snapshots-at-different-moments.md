# A merge undid a commit that fell between the snapshots of two nodes

**Found by** a model, by reading, and then shown in the simulation.

**How it showed.** One node's disk was copied while it ran. A commit went to that node, a later one to another, and then the other was copied. The cluster ran on these copies, a partner forked a study, and the newer folders came back. Merging the study undid the first commit, with no conflict.

**Cause.** A timeline had one stamp for where it left its parent: the last commit of any shard. The first commit lay below it, and passed for one that the study had had and changed back.

**Fix.** A [timeline](../../design/timelines.md#one-stamp-for-each-shard) records each shard's last commit. Two histories part where one shard of the study's fell short.

**Cost.** Up to a kilobyte for each of the last 33 timelines. With commits on over 64 shards, a rescue onto running snapshots is refused if the lost history had restarted since.

**With a sync between the snapshots.** If the catalog was in the later one, the source did not notice that it had lost a commit which it had sent. The mirror kept that commit, also through a take-over. Now [each shard logs the stamp of a sync](../../design/timelines.md#marks-on-the-shards-a-catalog-that-is-newer-than-a-shard), and one that lacks it is treated like a revived shard.

**Tests.** `RunningCopiesTest`.
