# A cluster that was restored for a drill takes the repository over if it backs up first

**Found by** a model, while fixing [a drill's later backup](drill-buries-live-backups.md).

**How it showed.** A drill was restored, and backed up into the same repository before the live cluster's next backup. The live cluster was refused, and a plain restore gave the drill's state with exit code 0. The drill's `--keep` would in time remove the last real backup.

**Cause.** A cluster that was restored after the last backup is admitted as the successor, since a real recovery leaves the same facts. The one fact that tells them apart, that the original still runs, was thrown away with its refused backup.

**Fix.** That refusal stores `chains/ID/claimed` on the original's last backup. A restore then takes a later backup only by its own stamp, `--keep` spares the claimed chain, and the other cluster's backups say what to do. A backup with `--take-over` stores `chosen`, which overrules all earlier claims, so a forgotten timer cannot start the dispute again.

**Other ways.** Admitting the original would bury a real successor's backups when the old cluster's timer fires after a move. Demanding `--take-over` of every restored cluster would stop the timed backups after each real recovery.

**Cost.** Two more kinds of small object, which release 0.4.0 ignores. After a move during which the old cluster tried one more backup, a restore needs `--at` until someone takes over. Until the original tries again, no fix is possible: the steps are those of a recovery, whose backups a restore must give.

**Test.** `RepositoryTest.aDrillThatBacksUpFirstIsNotWhatARestoreGives`, `RepositoryFaultsTest.aDrillThatBacksUpFirstIsDisputedUntilOneClusterTakesOver`.
