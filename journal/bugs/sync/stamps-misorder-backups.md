# After a backup under a clock that was ahead, a restore takes a stale backup

**Found by** a model, testing independently.

**How it showed.** A cluster was backed up with its clock a day ahead, and the backup before that was restored. The new cluster's backups failed, and after `--full` a restore still took the given-up one.

**Cause.** Backups were ordered by stamp, also across clusters. The planner refused a `since` from the future.

**Fix.** A full backup whose stamp lies below that of the last one stores the next generation under `chains/`, and backups are ordered by generation first. A `since` that is not on record gives a full backup, wherever it lies. Ordering by the command's time would only trust another clock. A number in the index's name would hide the backup from release 0.4.0, whose `--keep` would then delete its chunks.

**Cost.** One more listing. Backups that were misordered before stay so until the next full one.

**Test.** `RepositoryFaultsTest.backupsAfterOneWhoseClockWasAheadComeLast`.
