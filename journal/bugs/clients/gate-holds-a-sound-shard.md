# The shard gate held back calls for a sound shard

**Found by** a model that read [the gate](../../design/client-shard-gate.md) and the test that was changed for it. No release had the gate.

**How it showed.** With one slow call under way on an otherwise idle shard, only 63 of a burst of 300 were sent at once. That is why `allThatAreRefusedAfterALongWaitAreTriedAgain` had failed.
And after any silence of 200 ms, those that waited left at no more than 12,800 a second. A real node was paused for 0.5 s under a burst of 120,000 commits, which it serves in 5 s, and the client refused 82,174, 58,962 and 60,495 of them. With the fix it refused none in three such runs, as 0.6.0's did.

**Cause.** Silence counted from the last answer, unless nothing at all was under way. Each tick let a fixed 256 go.

**Fix.** Silence counts only from when 64 are under way. A tick lets 256 more go than the shard has served since the last. While any wait, only an answer opens the gate: it used to open also when all under way had run out of time.

**Cost.** A shard that is lost with few calls under way gets up to 200 ms more of them.

The gate lets new calls pass those that wait. Separate transactions have no order in any case, and those of 0.6.0's client overtook each other in the same runs.

**Test.** `ShardGateTest`, on a clock of its own.
