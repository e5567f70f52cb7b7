# A node that restarted could hang before it served

Found by two models, each testing independently, after plain restarts. The process stayed alive and never served. Once it also led the catalog, and `retire` did not return.

**Cause.** A member that starts asked its `GroupLedger` what is known to be committed. The ledger held its own lock while it asked the `EntryLog`. The checkpoint that runs at a start holds the log
while it appends to the ledger. The JVM reported that deadlock in each of three dumps. It needs a sparse log and bad luck: one script hit it once in 31 starts.

**Fix.** The locks have one order, the log's first. The question moved into the log, and the ledger no longer knows of any log. The changes that callers hand to `GroupLedger.update` were read too, and none calls the log.

**Cost.** None. Nothing else was tried.

**Test.** `EntryLogTest.aStartingMemberThatWaitsForTheLogLeavesTheLedgerToACheckpoint`.
