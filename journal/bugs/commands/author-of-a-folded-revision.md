# `history` named an author who had not written the value

**How it showed.** Past retention, a revision can hold the props of several commits, and bears the stamp of the last. `history` gave that commit's author for all of it.

**Cause.** Authors come from the shard's journal, which is kept for two hours even where retention is shorter, and is dropped later than versions are pruned.

**Fix.** A revision below the horizon has no author. The gateway checks the catalog's horizon, and the shard its own, in case the gateway's copy trails.

**Test.** `ActivityTest.historyNamesNoAuthorForWhatRetentionMayHaveFolded`.
