# An overloaded follower passed a trial by luck, and was handed a shard

**Found by** `ContainmentTest.thriceTheCapacityIsOfferedToColdNodes`, on seeds 1 and 2 of three, after [the change for hot forks](../../design/hot-forks.md). Whether it failed on other seeds before that was not tried.

**How it showed.** While all machines were overloaded, `SlowLeader` handed a quiet shard to a lane that was 86% busy.

**Cause.** The leader was stalled for half of its time, and had its followers tried for 50 ms every 4 s. One follower's trials showed 24 to 55%, and under about 26% passes. So one of a few dozen did.

**Fix.** A follower is judged by its smoothed trials, of which the newest counts a third. They are forgotten after 15 s without a trial, so a first trial decides alone, as before.

**Wrong guess.** Forgetting them once the leader looks well left seed 2 failing. A load at the edge of what the lane has coped with makes it look well every few seconds.

**Cost.** A follower that has just recovered may need two more trials, which are up to 4 s apart.

**What stays.** On seed 4, a full lane took a sync of 159 ms for a slow disk, and handed over. That is another cause, and was not traced. Seeds 1, 2, 3 and 5 pass.

**Test.** The same, unchanged.
