# A cluster that was restored for a drill takes the repository over if it backs up first (open)

**Found by** a model, while fixing [a drill's later backup](drill-buries-live-backups.md).

**How it shows.** A drill is restored, and backs up into the same repository before the live cluster's next backup. A plain restore gives the drill's state, and the live cluster is refused.

**Cause.** A cluster that was restored after the last backup is admitted as the successor. A real recovery leaves the same facts in the repository.

**No fix was tried yet.** Only the operator knows which it is. Demanding `--take-over` of every restored cluster would stop the timed backups after each real recovery.

**Test.** `RepositoryFaultsTest.aDrillThatBacksUpFirstIsNotWhatARestoreGives` is expected to fail.
