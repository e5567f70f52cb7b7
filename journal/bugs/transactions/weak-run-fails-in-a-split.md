# A weak `run` failed throughout a split of five nodes

**Found by** a model, testing independently.

**How it showed.** With five nodes split two to three, a weak function that made several reads failed for the whole cut, although its side had a replica of every shard.

**Cause.** Its first read went to a shard with a majority, and saw something new. The next needed a shard without one, and a snapshot cannot go back behind what it has shown. Each further run began in the same way.

**Fix.** `run` tells the node that an earlier run was cut off, and the snapshot then begins where all shards within reach can serve it. A read that has gone too far is refused at once, so that there is time for that run.

**What did not work.** Always beginning at the oldest shard was not built. Every point read would then be stale, and unable to write, for as long as any shard lacked a majority.

**Cost.** A new field in `Begin`, which older nodes ignore. The second run can be stale, and then cannot write. A transaction outside `run` [was mended later](weak-transaction-fails-in-a-split.md).

**Test.** `WeakAvailabilityTest.aSecondRunReadsShardsWithAndWithoutAMajority`. It needs the new field, so it came with the fix.
