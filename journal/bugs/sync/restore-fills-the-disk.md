# A restore that does not fit fills the disk

**Found by** a model, testing independently. [The first fix](unfinished-load-holds-the-disk.md) only gave a way to free the space.

**How it showed.** `restore --branch` of 450 MB into a cluster with 571 MiB free loaded until the disk was full. Every commit of the cluster's users was then refused, until an admin gave the restore up.

**Cause.** Nobody compared the backup's size with the free space, and chunks had the same right to the last bytes as commits.

**Fix.** Before it loads anything, a restore tells the cluster the size of its chunks. It is refused if that size, for every replica, exceeds what the disks have to spare. Chunks are compressed, so a restore can pass and still not fit. Therefore a shard also stops taking chunks, of a sync too, a quarter of the disk's reserve before it stops taking commits.

**Weighed and dropped.** Multiplying the size by a usual factor would refuse restores that fit, in the hour when a user can least afford it. For the same reason a silent node counts as having room, and a restore that goes on from an earlier attempt is not checked.

**Cost.** A sync or restore needs that quarter more, which is 128 MiB beside a small store. The request has a new field, which nodes of 0.4.0 ignore.

**Test.** `RestoreWithoutRoomTest`.

**A first form of the margin** applied to every packed write, and so also to a large merge's result. On a nearly full disk the merge was then retried without end, which `LargeMergeTest` showed. The margin now applies only to writes under a delivery's epoch.
