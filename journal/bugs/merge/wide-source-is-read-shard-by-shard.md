# A merge read a wide branch's changes one shard after another

**Found by** a model, in the logs of the run on 1,000 nodes, where `torture` gave no verdict.

**How it showed.** Merges of `main` into a fork took 2.5 to 5 minutes, for 11,000 to 24,000 changes. Those in the other direction took seconds.

**Cause.** A page of a difference asked one shard at a time, and `main` had 4,096 with a few changes each. The main comparison has eight fibers, but the searches for moved links each go through all shards in one.
The logs do not show which of these took the time.

**Fix.** While shards have little, a page of a layer with 64 or more asks twice as many at once, up to 16. It keeps their answers in order, up to the first that has more or does not fit. Diffs and syncs use the same pages.

**Cost.** Answers after such a shard are read again. On 256 simulated shards a merge takes 48 to 56 round trips, where it took 225 to 235. It has not been timed at full size.

**Test.** `WideSourceTest`.
