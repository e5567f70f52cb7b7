# A sync gives up if a cluster has no majority for two minutes

**Found by** a model, in a rehearsal.

**How it showed.** Three starved nodes were each killed every 12 s, and the sync stood still and gave up. Twelve such rounds take 144 s. The whole test was then eased: the benchmark ran the sync again, and the crashes came half as often.

**Cause.** Each call was tried for two minutes, whether it was the first or the five thousandth.

**Fix.** Once a cluster has answered, a sync waits ten minutes for it. The benchmark no longer runs a sync again. On one machine, the whole test kills all three nodes of the partner every 12 s, and its sync also overwrites and deletes. `SyncThroughCrashesTest` always has over 5,000 chunks, and holds a fast sync back so that it meets all 36 crashes.

**The rehearsal again.** With five nodes and the partner on six shared cores, the partner's nodes took about as long to start as they were given. One sync waited through all 36 crashes, and ended after 165 s with equal digests. That misses the whole test's limit of 100 s.

**Cost.** A sync whose partner is gone for good, or has a full disk, takes ten minutes to fail. So does a backup whose cluster is gone.

**Test.** `LongOutageTest`, `SyncThroughCrashesTest`.
