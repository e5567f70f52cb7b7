# Partners' studies no longer merged home after a restore

Found by a model, testing independently.

**How it showed.** The merge was refused for a base that was not stored, if the study had merged an export, or a scenario that was since
deleted.

**Cause.** A backup left out the snapshots that were pinned for exports, which shared their pins with backups, and those of deleted
branches.

**Fix.** Exports and backups have pins of their own, four each. A backup holds those of exports, and the partners' pins on each deleted
branch that it has as a parent or a base.

**Cost.** A backup holds up to four more snapshots of each exported branch.

**Test.** `RestoredPastTest.studyThatMerged…`, both.
