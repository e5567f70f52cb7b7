# After a restart on slow clocks, a weak snapshot's stamp lacked old commits and passed for fresh

**Found by** a model, testing independently.

**How it showed.** All nodes were killed and restarted with clocks 60 s behind. A weak read of a quiet entity gave the right value, an age of 1.6 s, and a stamp below commits of 12 s before. A read or fork at that stamp lacked them.

**Cause.** While the shards had no leader, the snapshot dropped back to what the replicas could serve, which the clock took for recent. The [era](../../design/clock-eras.md) was then judged by what had been read, and that had not changed.

**Fix.** A reply also gives the stamp at which its shard's era began. A snapshot that has dropped back below it is taken again, or refused if something was read already. On a node that is cut off it gets the greatest age.

Only the shards that were read are asked. The others are [another bug](stamp-lacks-an-unread-shard.md).

**Cost.** Such a read waits for its shards' leaders, as the documents said it would.

**Test.** `ClockRestartTest.aSnapshotsStampHoldsWhatItsAgeSaysAlsoOfWhatWasNotRead`.
