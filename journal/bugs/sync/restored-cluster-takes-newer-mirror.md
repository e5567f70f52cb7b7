# A restored cluster replaced a mirror that was ahead of it, unasked

Found by a model, testing independently.

**How it showed.** A restore drill ran the usual sync. The mirror went back to the backup's state, and the live original was refused from
then on. If the mirror's stamp was ahead of the new cluster's clock, files were ignored instead.

**Cause.** Any successor could take a mirror, and the partner decided by comparing two clusters' stamps.

**Fix.** A restore records up to which stamp it has each predecessor's commits, and every run carries that. The partner refuses a run for a
mirror that is past it, unless the source was given `--take-over`. Otherwise a successor's run replaces the mirror whatever the stamps are,
and the clock leaps only for a direct `--take-over`. A first version never leapt, and a
tester found that a mirror of the mirror then stayed behind (`TwoHistoriesTest.mirrorOfAMirrorFollowsATakeOver`). After a take-over by files
nothing leaps, so the run of a mirror now says when its stamp arrived at the relay, and the third cluster orders two mirrors of one name by
that (`mirrorOfAMirrorFollowsATakeOverByFiles`). Ordering them by descent would have missed forks made after the restore.

**Cost.** A new option, which a real recovery needs once. A drill still takes over a mirror that is not ahead, as release 0.2.0 documented.

**Test.** `TwoHistoriesTest.restoredClusterReplacesAMirrorThatIsAheadOnlyWhenTold`.
