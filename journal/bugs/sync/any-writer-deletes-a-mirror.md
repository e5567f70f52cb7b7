# Any writer could delete a mirror

**Who found it.** A model that reviewed the defaults.

**How it showed.** A writer's token could delete a mirror, singly or in bulk, or give it a time to live. After a loss at the source a mirror is the only copy, and backups leave it out.

**Cause.** A mirror has no owner, and the check took it for one of the old forks that anybody may delete.

**Fix.** `Lifecycle.requireMayDelete`, through which all three ways go, asks for an admin. The partner keeps `sync --prune`. Purging and retention were for admins already, and a mirror cannot be reset or rebased.

**Cost.** Writers can no longer tidy up mirrors, or undelete one. A time to live that a writer gave earlier still runs, since nothing says who gave it.

**Test.** `SyncRightsTest.noWriterDeletesAMirrorOrGivesItATimeToLive`.
