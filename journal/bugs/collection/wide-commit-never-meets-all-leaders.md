# A sweep's commits on thousands of shards hardly ever passed

**Slow, but right. Found in** the logs of [the second run on 1,000 nodes](../../measurements/whole-test-full.md), where deleting 374,000 entities took 182 s.

**Wrong guess: the pacer.** A deletion has about 5,000 entities, which it reads in 60 lots, and no rest is over 0.5 s. That is 30 s at most, with 64 deletions side by side.
And the time did not follow the amount: the next pass took 77 s for 12,675 entities, and one after the night 2 s for 1,469.

**Cause.** Such a deletion prepares on nearly all 4,096 shards of `main`, and their leaders changed 17 times a second. One part that reached a former leader aborted the whole attempt.
The next attempt had learnt of that change, and met the ones since. So an attempt passed only in a lull, and each failure cost all shards two log entries. While it lasted, the nodes' sync threads woke a third more often.
Any commit on thousands of shards had the same fate. The attempts were not counted in that run, so the cause is inferred from these times and from the test.

**Fix.** On over 32 shards, a part that a node turns away because it does not lead is sent to the next leader, within the same attempt. That refusal is certain, so the shard still sees the part once.
The other shards keep their locks for up to 0.5 s longer. A part that is lost with its leader still aborts the attempt, which takes a change within that part's own round of the log.

**Test.** `WideCommitAmongElectionsTest` changes a leader every 70 ms, while prepares travel for 200 ms. Before, no commit passed within its minute on any of 12 seeds.
