# Four seconds of S3 errors turned an incremental backup into a full one

**Found by** a model that tested the code.

**How it showed.** The read of one index got status 500 eight times. The backup exited with 0 and stored the whole graph again, with no reason given.

**Cause.** `Audit.inspect` took every failure of the store for damage. So did `--keep`, where it asks an index whether its chain is young.

**Fix.** Only an object that is missing, or that was delivered and is no index, is damage, and the command names it. Any other failure ends the command. A backup that begins a new chain anyway goes on.

**Cost.** An index that stays unreadable stops the timer's backups until one is run with `--full`, which the error says.

**Test.** `RepositoryFaultsTest.aStoreThatFailsToAnswerDoesNotEndTheChain`, `CutRepliesTest.onlyAMissingObjectIsReportedAsMissing`.
