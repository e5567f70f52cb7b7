# A sync resent its chunks over a slow line, and waited behind shards without a majority

**Found by.** A model, testing independently, in two forms.

**How it showed.** At 2 MB a second, a sync of 115 MB had put 203 MB on the line after 105 s, and had not ended. And with two of a partner's five nodes down, 84 of 303 chunks for healthy shards arrived in 47 s.

**Cause.** The window never fell below 16 calls, which together took longer than the 15 s that each has. And a shard's chunks queued under its first member, which can be first in shards with and without a majority. So both kinds shared calls, which failed as a whole and filled the queue.

**Fix.** After a failure the window may fall to one call, and a call that spends half of its time on the line narrows it. `RunPlaces` names a node that is down for a shard without a majority, and one that is up for any other, so their chunks share no call and no queue.

**Result.** One run each, with both changes to the window together. The slow line carried 137 MB, 1.19 times the data, and the sync ended after 73 s, where the line needs 58. All 300 healthy chunks arrived in 6 s.

**Not done.** The plan was to book each chunk's receipt alone. But `ChunkInbox` already books what a failed call has stored, and the chunks that were missing had never been sent. A shard that loses its majority after a wave's chunks were dealt out still shares its queue for that wave.

**Tests.** `WindowTest.onASlowLineMostOfWhatIsSentArrivesInTime`, and `CarrierTest.norIfTheyShareNodesWithShardsThatHaveOne`.
