# A user who deleted her entities stayed over her quota

**Found by** a model, testing independently.

**How it showed.** She was still refused long after retention, if another branch on her shard was much larger.

**Cause.** A branch's size was that of its part of the files. That falls only with a compaction, which waits until a quarter of the shard is dead.

**Fix.** The [scan for content](quota-counts-others-content.md) also adds up the records that are left, and the smaller figure counts.

**What did not work.** Four tests on one real node passed without the fix. Probably their small stores compacted themselves. Scanning only resting layers would have refused her again as soon as she wrote.

**Cost.** A layer that has changed and then rests is scanned once when its size is asked for.

**Test.** `LayerSizesTest`, written after the fix, with a scripted store.
