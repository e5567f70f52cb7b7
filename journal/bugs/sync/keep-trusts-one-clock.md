# `--keep` under a clock that is far ahead removes fresh backups

**Found by** a model, testing independently.

**How it showed.** With the command's clock a year ahead, `backup --keep 30d` removed a backup that was seconds old.

**Cause.** Age was judged by that clock alone.

**Fix.** The manifest has the cluster's time, and the earlier of the two clocks counts. Stamps were not used, since they can leap while time does not. The test came with the fix, as the command had no place to put another clock.

**Cost.** A field, from cluster version 2 on. If both clocks are ahead, only the last chain is safe.

**Test.** `BackupCommandTest.aClockThatIsAheadDoesNotAgeBackups`.
