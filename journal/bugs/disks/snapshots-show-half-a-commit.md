# Snapshots of different moments show part of a commit

**Found by** a model, reading the code.

**How it showed.** Two nodes were copied, one before and one after a commit on both. When they were put back, `main` had some of that commit's entities, and took further work.

**Cause.** Each folder is sound by itself. Even where a shard lacked the mark of a sync or backup, only mirrors and their forks were quarantined.

**Fix.** **In part.** A missing mark now quarantines every branch on that shard, and the forks that inherit from them, at the last mark that the shard has.

Two gaps are open. Without a sync or backup between the snapshots, or if the catalog's snapshot is the older one, no mark is missing. And the check comes with the next sync, backup or merge of a study, or about a minute after the start, so earlier reads pass. To close both, each shard would have to store the last commit that it shared with each other shard, and compare with all of them before it serves after a full stop. That was not attempted.

**What did not work.** The first plan was to call the revival's code as it is. Reading it showed a loss: it takes back every rebase above the kept stamp. A survivor ends at that stamp, but a mark can be a day older than its shard, so whole rebases and all commits after them would have been hidden.

**Cost.** A shard that was only idle between the snapshots is quarantined too. Syncs, backups and the rescue of lost commits then wait for `revive --accept-branch`.

**Test.** `OlderShardsTest`. What is open is in `UnseenRollbacksTest.snapshotsOfDifferentMomentsShowNoPartOfACommit`, marked as expected to fail. Three tests of `RunningCopiesTest` and one of `MirrorChecksTest` used such branches at once; they now meet the quarantine, accept, and make their former checks.
