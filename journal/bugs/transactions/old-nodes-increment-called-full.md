# The new command called an incremental backup of old nodes a full one

**Found by** a model, testing independently, on b2a09857.

**How it showed.** `backup --since` of this release, run against nodes of 0.2.0, exited with 0 and said that the backup was a full one. It held only the changes.

**Cause.** Those nodes leave the manifest's `since` unset, which reads as a full backup.

**Fix.** `backup` refuses nodes whose manifest is not marked as complete, which are those from before 0.3.0.

**Cost.** The backup before such an upgrade has to be taken with the old program.

**Test.** `TrueReportsTest.nodesOfAnEarlierReleaseAreNotBackedUp`.
