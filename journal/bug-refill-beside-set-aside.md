# A node over half full could not refill beside its set-aside data

**Found by** a model, reading the code. I then showed it on real processes: a node with 470 MiB on a disk of 900 MiB lost its `CURRENT`, and two minutes later three shards still had no room.

**Cause.** Only an operator deleted `set-aside-*`, since nothing said whether it held a last copy.

**Fix.** The data carries a note of its cluster and of that cluster's count of revivals. While both are unchanged, a majority of a group holds all that any member has acknowledged.
So the node deletes such data when its disk is full or a copy has found no room, provided that a survey shows a leader and a majority in every group. The same case was healthy after 37 s.

It asks that of every group, and not only of its own, since the folder may be from an earlier time. Data without the note, such as an earlier release's, is left alone: that can be another cluster's only copy.

**Cost.** One small file in the data folder. Damaged files may be gone before anybody has looked at them; the reason stays.

**Test.** `CopiesWithoutRoomTest.distrustedDataMakesWayForTheRefill` and `…StaysWhileThereIsRoomOrAShardLacksItsMajority`, `RevivalOfShardsTest.distrustedDataFromBeforeARevivalNeverMakesWay`, and `SetAsideFoldersTest`.
