# Snapshots of different moments show part of a commit

**Found by** a model, reading the code.

**How it showed.** Two nodes were copied, one before and one after a commit on both. When they were put back, `main` had some of that commit's entities, and took further work.

**Cause.** Each folder is sound by itself. Even where a shard lacked the mark of a sync or backup, only mirrors and their forks were quarantined.

**Fix.** A missing mark now quarantines every branch on that shard, and the forks that inherit from them, at the last mark that the shard has.

That missed snapshots with no sync or backup between them. So one participant of a commit now also stores its id for each of the others, and they for that one (`SharedCommits`). After a full stop, those shards are asked for the last such commits, and one that lacks any is quarantined at the stamp up to which it had all. Storing the id for every other participant was the first plan, and would have made a wide commit cost the square of its shards. The second was a ring, which passed the test on two nodes and was wrong: only the keepers of a wide commit know all its participants.

Comparing stamps alone would not do. A shard may rightly have had only the prepare when it stopped, and shards enter an era at different moments. So a stamp above the shard's former end only raises the question, and its prepares and its journal answer it. A revived shard is not asked, or its branches would be quarantined again just after an admin had accepted them.

At first the shards served before they were compared, so reads of the first seconds could show the part. Each now holds back the reads of a branch on several shards until the catalog has the verdict (`EraCheck`). I had planned that wait in the gateways, but a gateway cannot tell when a late shard came up, and a shard knows it of itself. For that time a shard also refuses what was just quarantined, since the reader's node may not have heard. After every full stop, strong reads of such a branch so begin a second or two later, as weak ones already did.

**While a shard is down.** That wait ended after 3 s unless every shard had resumed. The proposed fix was to let the shards that are up compare in pairs. It would not be enough: a commit is noted only between one participant and each of the others, so with that one down, a newer and an older shard have nothing to compare. So the wait now has no limit, and is narrowed in two ways. It applies only where the leader's seal was broken, which the era's first entry records, and only to branches that have a shard which has not answered. No path without the catalog was built, since after a boot a node accepts no token without it.

A second restart would have replaced the record of where the shard had stopped, and new commits the notes. So the record stays until the comparison, and commits wait too. Weak reads drop back to the recorded stamp.

A merge in pieces has no prepares. Every shard of its target has its hold before any takes a piece, so a shard now remembers the last hold that was decided, and one that never had it is older. A shard that was copied in the middle of such a merge is not found out. It keeps the hold, and so refuses reads, unless the catalog was copied between the last piece and the release.

**What did not work.** The first plan was to call the revival's code as it is. Reading it showed a loss: it takes back every rebase above the kept stamp. A survivor ends at that stamp, but a mark can be a day older than its shard, so whole rebases and all commits after them would have been hidden.

**Cost.** A shard that was only idle between the snapshots is quarantined too. Syncs, backups and the rescue of lost commits then wait for `revive --accept-branch`. A commit on several shards writes one more small row on each, from version 2 on. That was not timed. After a power cut, a branch with a shard that stays down serves only old weak reads, on its other shards too.

**Test.** `OlderShardsTest`. Also `UnseenRollbacksTest.snapshotsOfDifferentMomentsShowNoPartOfACommit`. `norDoTheyInTheirFirstSeconds` reads at once. `norWhileAnotherShardIsStillDown` and `aShardThatIsDownAfterAPowerCutHoldsUpOnlyItsOwnBranches` keep a shard down. Three tests of `RunningCopiesTest` and one of `MirrorChecksTest` used such branches at once; they now meet the quarantine, accept, and make their former checks.

**What a model found that tested this fix.** On real processes the wait held nothing back, in 7 of 7 restarts. It counts from the stamp of the era's first entry, which was the old ceiling, so the downtime used it up. My test had no downtime. That entry now takes the clock's time, and `norAfterALongStop` shows it.
