# A lane with a backlog lost its leaderships

**Found by** a model, trying calls at their limits on three nodes with heaps of 512 MB. Eight `check`s at once, of entities with 15 MiB of props, changed leaders 4, 15, 17 and 18 times in four runs.

**Cause.** I first blamed the garbage collector, and then single long tasks. But its pauses stayed under 120 ms, and a watchdog saw no turn above 600 ms.
A heartbeat passes through the lane's queue twice, as a timer and then to be sent. So half a second of queued work was enough for the followers to stand.

**Fix.** Before each turn, the driver looks whether its heartbeat is a tick overdue, and if so sends one at once. Only the sending overtakes. If the ticks did too, a busy follower would time out with its leader's heartbeats in its own queue.
It stops once the lane is 5 s behind, and a lane that is stuck in one task sends nothing, as before. The same eight checks then changed no leader, in one run.

**Cost.** One reading of the clock in each turn. A node that is merely slow keeps its leaderships for longer, until the steward moves them.

**Test.** `LogTrapsTest.aLeaderStaysWhileItWorksThroughABacklogUnlessThatIsVast`.

## Still open

Nine cold nodes and `bench` shared four cores with other work, and were offered 36,000 commits a second for 40 s. They made about 12,000 once warm, and refused the rest.
In both runs `bench` ended on time with its checks passed, no node ended, and the cluster was healthy at once. But one or two times in a run, and four at worst, a lane still lost its two or three leaderships.
I did not trace those. A thread that gets no processor for a second looks the same as a frozen one.
`SlowNodesTest.leadersStayWhenTheOverloadAlsoKeepsOneFromItsCore` stages that guess, and is marked as expected to fail. Waiting longer for such a leader would slow every failover by as much.

## The trial on small heaps

Thirty-two kinds of request and job ran at the stated limits on three nodes with heaps of 512 MB: each alone, eight of a kind at once, and two of every kind at once for a minute.
They were reads, frames, tables, walks, `history`, `diff`, `digest`, the largest commits and deletes, merges, `check`, export, backup, collection and sync. Restore and import were left out.
No node ended, the cluster was healthy within 8 s of each, and `check` found nothing at the end. Alone, all succeeded but [the table](table-crowds-itself-out.md).
Together, many ended in timeouts and unknown outcomes instead of quick refusals; the cores were shared, and the one Python client was itself overloaded. Eight `check`s at once can leave out a replica that takes over 3 s, and say so.
