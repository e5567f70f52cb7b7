# An import that had failed or died held its branch for 30 minutes

**Found by** a model, testing independently on real processes of 0.6.0, for the quota. The 30 minutes after a kill were a known limit of that release.

**How it showed.** A user over the quota got `QuotaExceeded`. The branch then refused commits and strong reads, and nothing in the cluster was pruned, though no import ran.

**Cause.** The importer undid nothing on an exception, and the cluster's only remedy was a lease long enough for a part to come back on another machine.

**Fix.** A sole sender undoes its load when it fails, and removes its tag. It renews a lease of one minute every 10 s. The cluster refuses to open a load over the quota, and undoes an open one that gets there, which also covers importers of 0.6.0.

**A trap.** A lease of a minute by the clock alone would lose hours of sending to any outage of that length. So the driver counts only the time for which it has watched without a gap.

**Cost.** A whole import that is suspended for over a minute sends its rows again. An open load changes the catalog up to every 2 s. The short lease waits for the end of the upgrade, since a node of 0.6.0 records a call only once a minute.

**Test.** `ImportByFilesTest.importThatFailsFreesTheBranch` and `LoadRightsTest.loadOverTheQuotaIsUndoneAndNoOtherBegins`, which failed first, and `LoadEndingsTest`.
