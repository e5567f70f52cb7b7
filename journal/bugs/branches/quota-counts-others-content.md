# A quota charged a user for others' content

**Found by** a model, testing independently.

**How it showed.** A user with 3 MB of small contents counted over 100 MB and was refused, once others had stored a few large ones. Their owner counted a third of his. `branch usage` had the same figures. Two testers met it apart.

**Cause.** RocksDB keeps content in files that mix all keys. A range was given its share of those by the size of its keys, so every content weighed the same.

**Fix.** `LayerSizes` adds up the lengths that the layer's own records give for their content. It remembers each sum until the layer changes.

**What did not work.** Nothing else was built. A counter in each shard would need a migration, and could not be divided at a split. A small sample misses a few large contents among a million props, or multiplies them.

**Cost.** A layer with content is scanned when its size is asked for and it has changed: at most 8 MiB of records a second for each, and 64 MiB for a call to a shard, apart from first scans. Of a larger part, the first 64 MiB stand for the rest. After a change of leader the first call may be reported as partial. Content now counts uncompressed, so a user may be nearer to a quota than before. None of this was timed.

**Test.** `ContentSizesTest`, on a real node. The simulated store knows true sizes, which had hidden this.
