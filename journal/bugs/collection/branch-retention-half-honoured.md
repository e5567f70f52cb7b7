# Dry runs ignored a branch's own retention, and ending it ended open transactions

**Found by** a model, reading the code. Both were then shown on three real nodes, with 3 s for the cluster and ten minutes for `main`. No release had them.

**How they showed.** With 10,000 stray entities that were five seconds old, a dry run said that a pass would remove them all. Each pass then flagged them, spared them and lifted the flags.
With 30 days and hourly passes, that is some 1,400 versions of each entity, which the same retention keeps.

A transaction that was open at an older stamp failed with `Expired` once the branch returned to the default. A time that was only shortened did no harm.

**Causes.** Only the deletion knew the branch's retention; the mark had one stamp for all layers. And the default removed the branch's row, which also held its horizon.

**Fix.** The mark has a stamp for each such layer. Each node works it out from its catalog, since a list in the plan would travel with every scan. The deletion still checks for itself.
The row stays, with a length of 0, until a poll finds no snapshot below the cluster's horizon. A rise now goes by the retentions from before its poll, since a transaction may begin between the poll and a change. That race was only read, not shown.

**Cost.** What is young on such a branch also stays in the forks that share it. Their own garbage goes as before.

**Test.** `BranchRetentionTest`.
