# The restore command of release 0.2.0 brought back deleted branches from newer backups

Found by a model, testing independently.

**How it showed.** An old command line restored two new backups into a new cluster, with exit code 0, and a branch that had been deleted
between them was live again.

**Cause.** That command passes chunks on unread, and knew of deletions only from a file that new backups lack.

**Fix.** The cluster refuses a new backup's chunks under the origin that only that command uses.

**Cost.** None.

**Test.** `RestoredPastTest.commandOfTheLastReleaseIsRefusedABackupThatItWouldMisread`.
