# A weak snapshot's stamp lacked old commits of a shard that it had not read

**Found by** a model, reading the code for [a related bug](stamp-of-an-earlier-era.md). Another model reproduced it in the simulation. It was not seen on real processes.

**How it showed.** Six of nine nodes stopped. The other three held one shard of `main`, took a commit a minute later, and stopped too. The six then restarted on slow clocks.
A weak read of their shard passed for fresh, but its stamp lay below that commit, so a read or fork at the stamp lacked it. The values read were right.

**Cause.** Only the shards that were read had to be in the reader's [era](../../design/clock-eras.md), but the stamp stands for the whole branch.

**Fix.** The steward records which shards have entered the era, and a bound on their earlier stamps (`Eras`). A weak snapshot of a branch with several shards waits until all of them have, and lies above the bound.
A shard that stays down may or may not have run on, and nobody else can tell. So after 15 s the read goes on with the greatest age.

**Cost.** After a full stop, or a leap of the clock, such reads wait for the steward's next round. If a shard of the branch or the catalog has had no majority since then, they wait in the era's first 15 s, and later count as stale,
so the client first asks other nodes. That also holds when the clocks were right. There is one new catalog row, which earlier builds ignore.
Nothing is checked until the first row is written, a second or two after the founding or upgrade, nor on a node whose copy of the catalog a crash has taken back to before then.

The fix made weak reads depend on the steward's reach, which was [another bug](../replication/resumed-shard-goes-unheard.md). Its fix has removed part of this cost.

**Other ways.** None was built. Each gateway could ask the shards itself, but on a wide branch that costs nodes times shards just after a restart. Waiting only for the first seconds would miss a shard whose nodes come back later, which is the likely case.

**Test.** `ClockRestartTest.aSnapshotsStampHoldsTheCommitsOfAShardThatRanForLongerThanTheRest`.
