# A node over half full cannot refill beside its set-aside data

**A stated limit. Found by** a model, reading the code. I then showed it on real processes: a node with 470 MiB on a disk of 900 MiB lost its `CURRENT`, and two minutes later three shards still had no room.

**Cause.** Only an operator deletes `set-aside-*`, since nothing says whether it holds a last copy.

**Tried, and taken out** (acbc21ae). The data carried a note of its cluster and of that cluster's count of revivals. A node that lacked room deleted it if both were unchanged and every group had a leader and a majority. The case was then healthy after 37 s.

I had reasoned that a majority then holds all that any member acknowledged. Another model showed that this fails after a return to a cold copy, which changes neither figure: all three nodes deleted the last copy of 20 commits. That is worse than the stall.

**What a fix needs.** Evidence for each group that the live log contains the old one's last committed entry. The old log may be what is damaged, and terms and indexes repeat after a cold copy, so they are not enough.

**Test.** `CopiesWithoutRoomTest.distrustedDataIsKeptThoughTheRefillHasNoRoomBesideIt` demands that the data stays, that `status` says why the node waits, and that it refills once it has room.

**Considered since, and not built.** The note could also carry the clock's era, which a return to a cold copy changes. But a peer that [resumes with its memory](resumed-with-memory.md), or goes on after `retire --lost`, drops commits within one era, and the set-aside data may then be their last copy. Deleting it would again trade a stall that `status` explains for a loss.
