# A backup reset the metric that shows a dead sync

**How it showed.** `sync_sent_age_seconds` fell to 0 with each backup. With nightly backups, an alert on it never fired, however long the sync had been failing.

**Cause.** A backup's chunks are cut by the same call as a sync's, and the call noted the time.

**Fix.** It does so only for runs that are not part of a backup. An export still counts, since it is how a partner without a network path is synced.

**Cost.** The console no longer shows a running backup as "sending".

**Test.** `TrueReportsTest.aBackupDoesNotHideThatSyncsHaveStopped`.
