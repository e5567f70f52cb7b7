# An export that ended during a backup released the backup's snapshots

**Found by** a model, testing independently.

**How it showed.** A tag older than retention was deleted during a backup, and an export of any branch finished. The backup failed with "past retention".

**Cause.** Exports and backups share the partner `files`, and the call that ends one did not say which. So it dropped the stops of all.

**Fix.** A plan's pins carry its time in their keys until `Release` names that plan. No other call drops them while the plan may be running.

**Cost.** The source cannot tell a failed command from a slow one. It keeps the pins of the last 32 unfinished plans for a day, and `partner forget files` drops them sooner.
A plan beyond either limit is treated as before. A command of an earlier release names no plan, so all of its plans count as unfinished. Two new fields in the sync API; no new format.

**Test.** `FilePinsTest.backupKeepsItsSnapshotsWhileExportsEnd` and `pinsOfFailedExportsGoInTheEnd`.
