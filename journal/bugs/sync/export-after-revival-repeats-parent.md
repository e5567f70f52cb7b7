# After a revival, a whole export carries the parent once for each older fork

**Found by** a model, testing independently. The power failed, one of three nodes came back, and the shards were revived from it with no commit lost.
A whole export of 2,000 entities and 20 unchanged forks grew from 4,001 records to 84,021, and so did the next. No data was wrong.

**Cause.** It came with the fix that [keeps lost commits out of a fork's mirror](sync-after-cold-copy.md). A survivor that restarted without a majority names too old a kept stamp, there 0.
So `LostCommits` covers all that was sent since, for good, and `RunPlanner.doubtIfLost` gives every fork of that time no base.

There were two reasons. For 4 s after its start a replica hides its closed stamp from weak readers, and `revive` asked in the same way. And the oldest kept stamp of any shard counted for all branches,
though a resting shard that restarts knows only a stamp of up to a minute ago.

**Fix.** `revive` has a call of its own, which waits for the replay and hides nothing. `LostCommits` keeps each shard's range, and a fork point is in doubt only by the shards of its parent's layers.
Those logged an entry that closed the fork point. Rows of earlier builds have no range, and count for all.

**Not done.** Counting entries that the survivor does not know to be committed. One of them may have been replaced, and then the stamp would promise too much. So a fork of the last second can still be sent whole.

**Test.** `RevivedExportTest`. Both tests with a restart failed on all six seeds before.
