# A merge during a backup's planning broke the chain

**Found by** the simulated campaign, in one seed of 200.

**How it showed.** An incremental backup succeeded and did not restore: "is waiting for the set that brings stamp ...". The full backup before it restored. A fork had been made and merged while that one was being planned, and the cluster had then restarted.

**Cause.** A backup takes the merge bases that the catalog has at the end of its planning. It left out those after its stamp only for the branches that it was asked for, which a new fork is not. So it held snapshots from after the stamp that its [timeline](../../design/timelines.md) records as sent. To the next timeline those counted as lost, and the restore would not build on them. The next backup did.

**Fix.** A backup holds no snapshot of the cluster's own from after its stamp. If an earlier backup is on record with one, the next sends that branch from its start.

**Cost.** None. The merge committed after the backup's stamp, so nothing in the backup needs its base.

**Test.** `MergeDuringBackupTest`, which fails in all three seeds without the fix.
