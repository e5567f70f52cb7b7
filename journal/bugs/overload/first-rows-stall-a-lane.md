# The first rows in a large cache held a lane for a second

**How it showed.** Leaders had stalled for 1 to 3 s in several runs. A throwaway watchdog printed the stack of any lane whose turn had lasted 250 ms. On nine nodes with heaps of 4 GB, all nine stood
in the row cache for 0.4 to 1 s, as their first reads arrived.

**Cause.** The cache's index is an eighth of its size, in huge pages that become resident on first use. A few hundred keys touch all of them, and one such touch took that virtual machine 6.7 ms.
A node that gets its first readers at a failover or a move pays this under load.

**Fix.** Each stripe's index starts small and grows eightfold, each at another load, and a thread has the kernel provide the next 4 MiB in advance. Likewise the write buffer's thread replaces a spare buffer that a scan
holds on to, which a lane used to allocate and zero.

**Cost.** Outgrown indexes take 1.6% of the cache. A stripe that grows holds its lane for some milliseconds.

**Tests.** `ByteCacheTest.aLargeCacheTakesItsMemoryBitByBitAndLosesNothingAsItGrows`.

It is not shown that the earlier stalls had this cause. Two runs of 13 minutes under the watchdog, one before the fix and one after, had no turn of 250 ms. Their heaps were 400 MB.
