# Leaders that are slow but not silent

## The problem

On virtual machines, [the worst thing](../measurements/whole-test-tenth.md) was a packed leader's lane that got under two thirds of a core. Its forks queued for seconds, until the placement controller had seen three surveys and written the catalog.
The controller saw no slow disk at all. On 1,000 nodes its rules marked 345 nodes as late in one night of five minutes, and asked for 1,677 handovers. There the median machine lost 0.32 s for each second that it computed, the best tenth under 0.08 and the worst tenth over 1.07, and a machine stayed much the same for minutes.

So there are two time scales. A spell of seconds needs a leader that acts by itself, and the lasting differences need placement.

## A leader that judges itself

Every 100 ms, a lane that leads work looks at three figures. After five more bad looks than good ones, or [twelve if it is stalled but not full](../measurements/tail-at-full-size.md#on-one-machine), it has its followers measured, and hands over to those that do much better and have room.

| Signal | Verdict |
| --- | --- |
| The lag of the lane's tasks | Not built. The start queue holds it under 30 ms by design, and it had never shown the waits |
| The latency of entries | Not built. It has the followers' troubles in it, and misses lost packets: a stream of entries repairs a loss at once, while a client's single request waits 200 ms |
| Time in which the lane had work and did not run | Chosen, above 30%, or 20% for a lane that runs for less than that. It covers stolen time, a run queue, a stopped process and a read that blocks. Oversleeping counts, since a pause mostly strikes a lane that rests |
| The median of the log's last three syncs, or the age of the present one | Chosen, above 25 ms |
| The share of the process's own TCP segments that are sent again | Chosen, above 2%. Its sockets are read only while the machine's counter shows loss. The worst three are left out, or the follower of a lossy leader would blame itself |

### What failed

- **Measuring a follower by short naps.** On eight full cores, leaders were stalled for 61 to 66% of the time while their followers woke punctually, since the scheduler favours sleepers. Forks went from node to node during the warm-up. A follower now keeps its lane busy for 50 ms.
- **Telling cold from slow by time**, with no verdict in the first 10 s of work. Under three times the capacity, ten groups then changed their leader in the simulation. Now a lane remembers the load that it has carried while all was well, and 1.4 times that is overload and not slowness. That one rule covers a cold start, a cold successor and a burst.
- **Trusting the time of a sync beside a full lane.** It was 30 to 50 ms on a fast disk, since it included the wait for the lane. Twelve groups moved.
- **Three bad looks.** In the simulation, a burst of handshakes stalled a machine for that long, and each handover caused the next burst. Five made that rarer, and did not end it. It costs 200 ms.
- **Taking work back after 10 s.** The balancer gave a node that still limped a shard of `main`. The node now repeats the trial on itself every 4 s.

A node that has handed over refuses to lead for 10 s, doubling to 80. So a group can pass along its members once, and then stays. A follower sends too little to know of its own loss, so on a network that is lossy everywhere it does that.
The controller adopts the successor, and its own rule for a slowed lane is gone.

### Measured

`noisy-night.json` on nine nodes that share eight cores, one run each, beside other work on the machine's other cores and on its disk. The figures are the p99 of edits, reads and strong transactions in ms, from 2 s after the fault began. All checks passed.

| Period | 0.5.0 | This rule alone, on a noisier disk | With 24 forks to a lane, the short beat and fast takeover | From the fault to the handover |
| --- | --- | --- | --- | --- |
| `none` | 46, 27, 67 | 56 to 156, 18 to 35, 82 to 170 | 23, 14, 31 | |
| `limp` | 89, 51, 159 | 71, 38, 115 | 34, 21, 48 | 0.7 s |
| `slow-disk` | 71, 39, 87 | 74, 34, 111 | 34, 19, 64 | 0.6 s |
| `packet-loss` | 231, 276, 510 | 44, 28, 78 | 41, 18, 49 | 1.4 s |

A second seed on a later build gave 29, 17, 42 for `slow-disk`, and **127, 84, 240 for `limp`**. That lane was light and only just over 30%, so it handed over after 1.7 s, and the limits held from the seventh second. The lower bound for light lanes came from that.

A third seed, on the last build and a busier machine, **missed the limits throughout**: its four calm periods had 27 to 61, 17 to 38 and 35 to 92. It gave 79, 45, 124 for `limp`, 58, 37, 85 for `packet-loss` and 95, 49, 159 for `slow-disk`.
In a second `limp` (127, 75, 195) the leader did not hand over at all. A repeat with more logging points to the trial. On those shared cores a healthy follower was stalled for anything from 4 to 62% of its 50 ms, and each failed try doubles the wait for the next.
There three limps gave 97, 62, 160; 33, 21, 47; and 29, 18, 41, with handovers after 0.7 to 1.2 s. A leader that finds no successor logs nothing, which it should.

In the table, the strong p99 with a slow disk misses the limit; one of the three calm periods between the faults had 63 too. The handover itself is not free: over the whole period of `limp` the p99s were 354, 178 and 477, since the successor is cold.
The benchmark's slow disk delays only syncs. A disk that is slow to read has not been tried.

## Quiet machines

A machine's *noise* is the share of the time that it wanted and did not get, over 30 s. The share of all its time, which the controller had used, makes an idle machine look good.
The wait in the run queue is left out: it comes from the cluster's own load, so it would follow a leader wherever that went.

The catalog has a row for each host, rewritten when it is 6 points off. New forks take the lane with the least noise, plus half of its better follower's, plus 20 for each full lane that its host has. So a quiet machine gets two lanes before a noisy one gets any. A group's leader moves to a member that is much quieter.
A host that had just joined had no row, and was given every leadership of its copyset; a successor's own report must now agree with its row.
Shards are not copied for noise, so a copyset of three bad machines stays bad. The figures of 15, 20 and 30 points are reasoned from the distribution above, and only the simulation has run them.

A node now counts as late only beyond three times the lateness of the 90th percentile, in a cluster of over 30 nodes.

## Headroom

A lane has 24 forks, for [the measured reason](../measurements/whole-test-tenth.md#would-less-packing-help). With the night's skew that is not enough for the hottest: of 3,000 forks the first makes 9,900 commits a second, the third 4,100 and the tenth 1,560, where a lane of those machines carries about 2,400 at half of its time.
So a lane with twice the usual requests sheds its lesser forks once it is 65% busy, cold or not. Dividing a branch still waits for a full lane. [The open bug](../bugs/overload/hot-shards-pass-from-machine-to-machine.md) has those trials.

## Across machines

One tenth of the whole test ran with these rules and the other changes of 0.6.0, on 20 machines that lost a third of their busy time. Nothing was refused before `torture` began, where 230,000 operations had been. The edit p99 of each 10 s was still 62 to 590 ms, and a commit cost 870 µs.
Leaders handed over 15 times in those 140 s, all for their processors, and the worst periods are those with handovers. The run cannot say how much of that is the spell and how much the cure. A run with the rule switched off would.

As the cut healed, the controller copied a shard from a lane that was 92% busy to a node that had never held it, and 25,000 operations were refused in the next 20 s. The refusals were not counted by shard, so that is a suspicion.
That lane was starved of its core, and such a lane must now be 95% busy for a copy. Demanding that of all lanes left one of `PackingTest`'s overloaded for good.

## Overload and the cold start

Nothing in the queues was changed. Offered 27,000 commits a second for 20 s, the nine nodes committed 24,200, which is 2.7 times the 9,000 at which their p99s are already 51, 32 and 77. One lane handed over, as the overload ended.
Ten seconds later a second's p99s were 25, 19 and 36, but single seconds were over 50 until the 16th, as some had been before.

In the simulation, `warmNodesAreOfferedThriceWhatTheyCanCommit` now fails only because its "capacity" of 920 commits a second is none: 1,700 to 2,300 commit. At three times a true capacity of 2,150, only 460 commit, and the cluster has not recovered 15 s later.
That run had 110 packets a commit. Probably the simulated client is to blame, which keeps nothing back and fills the network cards by itself. The test stays marked.

**A restart of all nodes under the full load misses by far.** Some branch stood still for 30 s, and the limits were not regained within 45. The logs give these times from the kill:

| Seconds | |
| --- | --- |
| 10 to 13 | Nine JVMs on eight cores listen |
| 12 to 15 | They serve |
| 22 to 25 | The shards have leaders. The reason for those ten seconds was not traced; the lanes were replaying their logs in cold code |
| 29 | Seven shards go back to their preferred leader, which is cold again. The controller now adopts a stand-in that leads busy forks |
| To 45 | A pass marks and the image is built. The compilers had 40% of the nodes' processor time over the period |

That was before images were built ahead and background work was paced. With those and the short takeover, nodes served after 8 to 10 s and shards had leaders after 15 s. The full rate committed after 26 s, and a second's p99s were 26, 15 and 40 after 36 s.
Some shards of forks still went back to their preferred leaders in second 20, since their stand-ins had yet to commit enough to be adopted. Ten seconds need a JVM that starts warm.

## A stand-in on a crowded machine

An election goes by the logs, so the forks of a frozen machine could land beside two other busy lanes, and stay. `ContainmentTest.aMachineWithPackedLeadersFreezes` was marked for that, and failed on about one seed in twenty.
In one such seed the stand-in's machine led 254 commits a second and the other follower's 167, before 222 came. The controller now passes the forks on if the other machine leads less by a quarter of their load. With half, it left that seed as it was.
That seed failed again on a later schedule, in which the forks came back 0.8 s after they had gone. I first blamed the evening of leaders. In fact the stand-in had taken 3 s to give way, and a report that still named it made the controller adopt it. It now adopts nobody for 6 s after it has asked for a handover.
Seeds 1 to 16 then passed but for the ninth, with a strong p99 of 77 ms, which I did not trace. Forks do not go back to the machine once it has returned, which would probably end that.
