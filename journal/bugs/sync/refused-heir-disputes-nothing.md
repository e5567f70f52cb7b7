# A drill's backup stays undisputed when the real recovery is refused

**Found by** a model, testing independently.

**How it showed.** The original was lost, and two clusters were restored. The drill backed up first, and the real one was refused. A plain restore then gave the drill's data.

**Cause.** [A refusal](drill-backs-up-first.md) marks the refused cluster's last backup, and this one had none.

**Fix.** If the repository's present cluster is none of its predecessors, it marks the last backup of itself or of any of them. A drill that its running original keeps out still marks nothing.

**Cost.** The two look alike, so a forgotten drill that is refused after the real recovery makes `restore` ask too, until a backup with `--take-over`.

**Test.** `RepositoryFaultsTest.soIsOneThatComesBeforeTheRealRecovery`.
