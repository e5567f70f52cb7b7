# A restart lowers a branch's count of commits

**Open.** Only the figure in `branch usage` is affected.

**How it showed.** `ActivityTest` counted 112 commits after a crash, and 121 before it, on 6 seeds of 40.

**Cause.** `Activity` stores a count at the first write of each 10 s, but the store goes on applying entries. A replica that starts again takes the stored count and replays only the later entries, so it forgets those between, for good. No tail need be lost for that.
On seed 4, a follower applied the last commit only after the flush of a split, and lost it in the crash. It loaded 64 where it had counted 73, replayed that commit, and stored 64 again.

**It is old.** That scene passes 120 seeds of 120 on dd365ff4; which later change exposed it was not traced. But `Activity` is the same there, and 60 commits with a flush among them and a crash lose some on 115 seeds of 120.

| Option | Verdict |
| --- | --- |
| Flush before the test's crash | It hides the bug, and works only because that test's last commit begins a period |
| Store the count with each commit | A further row for each commit of the night |
| Put the unstored counts into `Progress`, which each entry writes anyway | No further row, but it grows with a shard's busy forks, and changes a stored format. Not built |
| On loading, count the journal's commits since the stored row | No write. The journal must tell which commits count on this shard, also across splits. Not built |

**Tests.** `ActivityTest.soItDoesAfterACrashThatLosesTheStoresTail` is the original scene, and is expected to fail. `aRestartForgetsNoMoreThanTheLaterCommitsOfOnePeriod` bounds the loss, and passed 40 seeds.
