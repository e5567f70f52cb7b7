# After `revive`, a new fork showed the records of a lost one

**Found by** a model, reading the code while it fixed [rival revivals](rival-revivals.md). The simulation then showed it in 3 of 3 seeds. Another model, testing independently, showed it on real processes with one revival.

**How it showed.** 200 forks were made and written, and the catalog was then revived from a node that had missed them. Some of the next 200 forks held entities that nobody had written there.

**Cause.** The shards kept the lost forks' layers. A cluster with enough shards for forks draws branch ids from a window of a few hundred at the low end of each shard, and only the catalog says which of those are taken.

**Fix.** A revived catalog moves each window up by 16,384 ids and a random number more (`RangePlanner.pastLostIds`). So does a shard that gets its window later, since the lost catalog may have given it one.

**Cost.** A revival of the catalog uses up 16,384 of each shard's ids, and at most a quarter of the rest. The lost forks' records stay on disk. A shard without a window draws from all its ids, where a clash is left to chance as before.

**Test.** `MissedByRevivalTest.newForksDoNotGetTheRecordsOfThoseThatTheCatalogLost`.
