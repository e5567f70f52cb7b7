# A study from the time on a cold copy deleted the newer history's commits

**Found by** a model, testing independently on real processes.

**How it showed.** Home committed and backed up, went on from an older cold copy, and synced. The partner forked a study. Home was then restored from the newer backup, or got its newer folders back. Merging the study deleted the newer commit, with no conflict.

**Cause.** The base was home's own snapshot, at the backup's stamp or at the study's. That serves for an ordinary rescue, where the surviving history has no commits of its own up to that stamp. Here it has.

**First fix.** The study's runs say which ranges its history has given up. If one has a plan of the other side's history, such as the backup that was restored, the two parted somewhere in that range. A base above its start is then refused (`RivalHistories`).

**Cost.** Such a study cannot be merged, not even from its fork point. Nobody knows the stamp of the cold copy, and an earlier base could put back what was deleted since.

**A refusal that this fix brought.** A model that tested it found the rescue after a second revival refused. The first revival's range has the cluster's own plans in it, since the catalog survives, and came back in the study's runs.
A cluster now passes over the ranges of its own revivals (`earlierRevivalDoesNotMakeARivalOfARescue`).

**What that left.** If the newer folders had made no plan since the copy, their record was that of an ordinary rescue, and the merge still deleted their commits.

**Fix.** [Timelines](../../design/timelines.md) record where two histories part. A base is refused if it has a commit after that, and the inference from plans is gone. A study is now also merged if the newer history had no commit on its branch.

**Tests.** `RivalHistoriesTest` and `TimelinesTest`.
