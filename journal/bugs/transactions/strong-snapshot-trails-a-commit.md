# A strong snapshot's stamp lay below an acknowledged commit

**Fixed, except for clients of 0.4.1 beside a silent shard. Found by** the campaign (seed 7102727 on 2c0f12d4, with a gap of 53 ms), and on real processes by a model, testing independently.

**How it showed.** After one node's clocks jumped ahead by 0.5 s, `tx.snapshot` inside `run` lay up to 498 ms below a commit that had been acknowledged before. All reads were right, but a fork at that stamp lacked the commit.

**Cause.** In `run`, and on more than 16 shards, a strong snapshot takes its stamp from the gateway's clock and the shards that it reads. A shard that it does not read may be ahead of those. The seed has this shape: a snapshot that is not steady, under skewed clocks, and a complaint about the stamp alone.

**Fix.** The node stores whether all shards have vouched for the stamp, and says `snapshot_may_trail` in its reply if not. A client whose program then asks for `snapshot` sends a `Get` without ids. The node passes a barrier on all shards, checks that the reads so far still hold, and moves the stamp there.

On real processes, under the same jumps, none of 4,558 snapshots then lay below a commit.

**Cost.** A new field in `Reply`; a client sends no extra request to a node that lacks it. Asking costs two rounds to every shard of the branch, fails if one has no majority, and can end in `Conflict`. A transaction that does not ask pays nothing.

**A regression on the way.** At first Python's `Result.stamp` asked too, so looking at it could raise `Conflict` and end the transaction. A model found that, testing the fix. It sends nothing again, as in Java.

**What that left.** A stamp that was learned without such a request could trail as before: a reader's commit stamp, the stamp of a query's result, and `snapshot` after the end or in a Java callback, which cannot wait.

**Tried for the rest.** I had every strong transaction pass the barrier at its first read. The marked test then passed, and so did those of contention. But three cases of `StuckShardTest` failed: with one shard lost, no strong transaction could read any other shard of the branch.
That turns one ordinary fault into a stop of the whole branch, to mend a stamp that is a millisecond low, so I took it back.  Refusing to tell such a stamp would break programs that record it.

| Considered for the rest | Why |
| --- | --- |
| A barrier in every strong transaction, or in every reader's commit | Each would need a majority on every shard of the branch, and log an entry on each. On 600 shards, 5,000 transactions a second cannot pay that, and one lost shard would stop them all |
| Delay each acknowledgement by the clocks' error | The trigger is a jump, which no bound covers |
| A barrier after the end, when the stamp is first looked at | The read set is gone by then, so nothing shows that the reads hold at the new stamp |

**The second fix.** A stamp only has to lie above the earlier commits; nothing has to be closed. So beside its first read a client's strong transaction asks all the branch's leaders for the last stamp that they have applied (`LeaderClocks`), and moves above the highest. It reads again if its answer does not hold there. Each proves first that it still leads, since a deposed one does not know its successor's clock. That logs nothing, and the transactions of one lane share a round. Later reads then need no proof of their own. My first version asked before it read. That added round trip took the p99 of the simulated night's strong transactions over its 50 ms. It also sent bundles, which look for each leader first, and so delayed a vote on a cold node by 50 ms.

**Its cost.** The first read is as slow as the branch's slowest leader, and takes a call and a heartbeat on every shard. A branch on one shard, as forks are, pays nothing. A shard that is silent delays one round by a second every 10 s. A leader of release 0.4.0 gives no proof.

**What that left.** The round goes on without a silent shard. That shard may be committing behind a cut, on a clock that has jumped, and the reader sees the same as if it were dead. So the reader must either refuse in both cases, which stops the branch for one lost shard, or risk a low stamp. Asking for `snapshot` chooses the refusal.

**The third fix.** There was a third choice: give the reads, and withhold the stamp. The node knew that the stamp might trail, but left the flag out of a transaction's last reply. It now sends it, and the clients confirm such a stamp when it is looked at, or raise.
The round was also far too dear, and [is now made on demand](../../design/stamps-on-demand.md). A client of 0.4.1 ignores the flag after the end, so it keeps the round, and the gap beside a silent shard. Refusing it would stop its strong work on the whole branch for one lost shard.

The fault harness could not have seen this bug, for three reasons. It asked for `snapshot` after each read, which mends the stamp. It never used `run`. And its checker compared the stamp only with commits of what was read. All three are changed.

**Tests.** `StrongStampTest`, the Java client's `TrailingSnapshotTest`, and `test_a_snapshot_that_may_trail_is_asked_for_once`.

**What a model found that tested this fix.** By reading: a leader of 0.4.0 counted as having answered though it gave no proof. Later reads then skipped their own, so a deposed one could have served a stale read. Only an answer with a proof counts now. That has no test, since the simulation runs no old code.

**A test that was weakened with the second fix, and restored.** That commit made `WritesTest.writesAgreeWithAModelUnderFaults` pause its faults whenever a step took 45 s. The test is again as it was before, and its six seeds pass.
Of the seeds 7 to 56, none gave a wrong answer, but on 13 and 49 the client gave up with `Unavailable`. In the last 30 s of each, six machines had booted, and the three nodes were never up and connected for two seconds together.
That fits the open bug that a shard takes no commits after a boot while another node is down, but the replicas' states were not traced.
