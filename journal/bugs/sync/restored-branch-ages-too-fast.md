# After a restore, entities are collected within their branch's own retention

**Found by** a model, testing independently.

**How it showed.** An unreachable entity was written unchanged between two backups. The restored cluster collected it after the cluster's retention, although `main` had a longer one.

**Cause.** Backups leave out such writes, so all that a restore brings counts as written at its stamp. That stamp was compared with the cluster's retention only.

**Fix.** It is compared with that of the restored layer.

**Cost.** Garbage of such a branch stays for one of its retentions after the backup.

**Test.** `RestoredRelativesTest.aRestoredBranchKeepsWhatItsOwnRetentionCovers`.
