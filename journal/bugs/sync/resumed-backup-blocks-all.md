# A backup that could not be resumed blocked all later ones

**How it showed.** On three nodes with a retention of 20 s, a backup was interrupted and a branch was then deleted. A minute later, seven backups in a row failed with "b@... is past retention", one of them with `--full`. No release had this.

**Cause.** Pins do not keep a deleted branch past retention, so the interrupted backup could never be finished. It was given up only if it yielded no chunk at all. Its other branches yielded a few each time, and the command failed before it had noted them. That could go on until the backup was a day old.

**Fix.** It is also given up when the cluster answers `Expired` or `NotFound`.

**Cost.** What it had stored is sent again. That takes a retention of under a day, as does the bug.

**Test.** `RepositoryTest.anInterruptedBackupOfABranchThatIsErasedSinceGivesWayToANewOne`.
