# A restore silently takes an older backup if an index is missing

**Found by** a model, testing independently.

**How it showed.** The second of three indexes was deleted. `restore --at` the third's stamp exited with 0 and gave the first backup.

**Cause.** The choice was made among the backups whose chains are whole.

**Fix.** It is made among all, and one whose chain has a gap is refused. Every backup now records its own generation, so that it keeps its place without its full backup.

**Cost.** After a backup has failed in a race with `--keep`, a restore [was refused](failed-backup-stops-a-restore.md).

**Test.** `RepositoryTest.aRestoreDoesNotPassOverABackupWhoseChainHasAGap`.
