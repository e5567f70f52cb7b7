# A new leader's stamps ran ahead of the other shards'

**Found by.** A model, testing independently.

**How it showed.** For up to 1.5 s after any election, handover or split, a commit got a higher stamp than later ones on other shards. So one client's stamps fell, a fork at its last stamp lacked its earlier commit, and the snapshot of a strong `run` lay below an acknowledged commit.

**Cause.** A leader starts above its predecessor's ceiling, which was 1.5 s ahead, and began at once. A client's stamp from up to 3 s in the future took a shard there too. Clients told a transaction of their last commit only when it began.

**Fix.** - An elected replica takes office only when the clock has passed the ceiling (`Replica.takeOffice`).
- A leader that hands over or splits first logs an entry that withdraws its ceiling, so those do not wait.
- An entry with commands moves the ceiling only 250 ms ahead, so a busy shard waits less than an election takes.
- A gateway waits until a client's stamp is in the past.
- A commit carries its client's last stamp, so one client's stamps rise whatever the clocks say.

Three tries failed. The wait first never ended, since it read the node's ceiling for resting shards, which keeps rising. Read once, that still made a failover take 2.3 s, so a voter now reports only what it had vouched for in that group. And the entry that withdraws the ceiling was held back by the handover itself, until the handover waited for it.

Holding back the acknowledgement instead was rejected: the stamps would still have spread to other shards, and a short timeout would have ended in `OutcomeUnknown`.

**Cost.** When an idle shard's leader is killed, its first commit comes after up to 1.9 s, where it took a few milliseconds if the connections closed. Between different clients and records the order is as good as the clocks' agreement. A ceiling over 3 s ahead means a wrong clock, and is not waited for.

**Tests.** `RealTimeOrderTest.aNewLeadersCommitsComeBeforeWhatOtherShardsDoLater` and `aClientsStampsRiseAlthoughItsTransactionsOverlap`, `FreshnessTest.aClientCannotTakeAShardsClockIntoTheFuture`; `stamps` in `torture`, and the campaign.
