# A purge of large contents freed nothing on a full disk

**Found by** a model, testing independently.

**How it showed.** A fork filled a disk with 50 contents of 8 MB, beside 400,000 small ones on `main`. Minutes after its purge, commits were still refused.

**Cause.** Space was reclaimed only if enough seemed to have been freed, by [the estimate that weighs all contents alike](../branches/quota-counts-others-content.md).

**Fix.** The keys of erased content are always compacted, after which RocksDB knows exactly how much is dead. That happens at once on a disk that is low, and else once a minute at most.

**Cost.** A flush and a small compaction for each lane and minute in which branches are erased, on nodes that store content. It was not timed. The sizes of whole shards, which steer their placement, still use the estimate.

**Test.** `ContentSizesTest.aPurgeFreesTheLargeOnes`.
