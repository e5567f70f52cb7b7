# Why the first minute on 1,000 nodes was bad

This reads the logs and samples of [the third run](whole-test-full.md), of 3164cb16. Machines were sampled each second and nodes every 20 s, and each generator logged one second in ten.
No request was traced, and the results keep neither the reasons of refusals nor which fork lies on which shard. So each finding says what is shown and what is inferred. **None of the fixes or recipes below has been tried.**
Times are seconds of the night, and 169-4 is the fifth node of machine 169.

| Seconds | Refused | Cause |
| --- | --- | --- |
| 0 to 10 | 522,000 | All machines were full, while the nodes opened 160,000 connections and compiled. One leader got almost no core |
| 10 to 56 | 856,000 | The two hottest forks need more than a lane each, and relief took a minute to divide them |
| 90 to 105 | 15,000 | A surge on all machines tipped over the hottest fork's lanes, which relief had left nearly full |
| 120 to 156 | 276,000 | A shard of the hottest fork was halfway between two copysets, and the cut took two of its replicas |

## The hottest forks

**Shown.** Generators 200 and 201, which the deal gives the two hottest forks, had nearly all refusals after the start. Generator 200 had 1.0 to 1.4 of its four cores busy in most of those seconds, so it was not full.

| Second | 10 | 20 | 30 | 40 | 50 | 100 | 130 | 150 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All refusals, thousands | 28 | 28 | 21 | 16 | 17 | 3 | 16 | 9 |
| Generator 200 | 16 | 13 | 16 | 14 | 17 | 3 | 16 | 9 |
| Generator 201 | 4 | 11 | 4 | 3 | 0 | 0 | 0 | 0 |

The workload offers the first four forks 9,900, 5,700, 4,100 and 3,300 commits a second. A warm leader's lanes spent a median of 250 µs on a commit and its read, which makes about 4,000 a second; the best node carried 5,900.
**So no packing could have helped the first two.** It did hurt the next ones: 23 nodes were relieved in the first minute, of about 150 that led forks.

Shard 4257 and its offspring took twelve steps. That they hold the hottest fork is inferred: their three main leaders had 10,100 commits a second in seconds 58 to 78.

| Seconds | Steps | Commits a second on those leaders |
| --- | --- | --- |
| To 18 | A split at 16 | 169-4: 1,400 |
| 18 to 38 | Splits at 22 and 37, a copy at 31 | 169-4: 2,800 |
| 38 to 58 | Copies at 41 and 51, a split at 48 | 169-4: 2,400. 78-4: 2,800. 60-0: 600 |
| 58 to 78 | A split at 74, a copy at 77 | 169-4: 1,800. 78-4: 5,900. 60-0: 2,300 |
| 78 to 110 | Splits at 100, 104 and 109 | |

Refusals ended at 56, four seconds after the third copy began. A step halves a shard or copies one, and then waits for new figures. A split stays within three nodes, and a copy moves a part that is too hot already: 78-4 and then 136-4 were each full in turn.
A full lane reports what it serves, so 169-4 looked like any busy lane while it was offered seven times as much. The excess waited in the client's `Backlog`, which sheds after 1 s. That fits the p99 of 1.1 to 1.3 s in most bad seconds.
The hottest fork has 4.8% of all operations, so **its trouble alone is the whole cluster's p99.**

## The first ten seconds

**Shown.** In second 0 all 36 generators had an edit p99 of 4.5 to 5.8 s, and 49,000 of 205,000 commits were made. The median machine had 3.3 cores busy and 0.3 stolen, against 1.3 busy later.
The hosts' established sockets rose from 843,000 to 1,167,000 in ten seconds, by 117,000 in the first, and reached 1.5 million. `branch prepare` had opened none of these.

| Cores, by thread | Seconds -2 to 18 | 18 to 38 | 218 to 238 |
| --- | --- | --- | --- |
| Lanes | 138 | 151 | 108 |
| Compilers | 71 | 45 | 12 |
| Handshakes between nodes | 35 | 7 | 2 |

The handshakes took 709 core-seconds, and waited 1,160 s for a core. Two thirds of their profile is in TLS. Nearly every node took part: the median one spent 0.64 s.
A collection pass had begun at second -3, and was marking until 40.
**Inferred:** the connections are those from the forks' leaders to `main`'s nodes and the image's holders, and most of the handshakes fell into the first three seconds, where they would be about a third of all work.

**Cold nodes were a lesser cause.** Of the 145 nodes with many commits in the first window, 16 had logged an unfinished warm-up. Their median commit took 138 ms against 72, and in the next window 39 against 17. The warm ones compiled nearly as much at first: 0.17 cores against 0.20.
**The image held.** It missed 8% of entities in the first window and 3% in the next, against 2% late in the night. It missed 18% of lists, as it also did in some calm windows.

### The branch that stood still

Shard 4560 is the only candidate that I found, and the link is inferred from its times. Its leader, 20-2, had not finished warming up. In the first window its lanes ran for 4.0 s and waited 19.7 s for a core. It made 42 commits a second, of the shard's 1,900, and they took 4 s each.
Its machine had 3.3 cores busy and 0.5 stolen throughout, of which the five nodes account for only 1.9. What used the rest is not known.
Follower 13-2 took clients' calls meanwhile, and failed 34,000. **`SlowLeader` handed over nothing in the whole cluster in the first ten seconds.** The controller marked 20-2 late at 14, and 80-2 led from 16. The gaps of 10 s and more end at second 13.

## Seconds 90 to 105

**Shown.** The hosts' busy cores rose from about 270 to 458 at second 92. Slow leaders handed over 28 times in five seconds, and leaders changed 700 times in ten. 78-4 and 60-0 were among them, and 136-4, which had led its part since 81, was full.
Of the commits over 100 ms, those three had 37%. **Not known:** what began the surge. A mark was tracing from 79 to 99, but the one from 201 to 222 caused nothing like it.

## The cut

**Shown.** The cut was of machines 178 to 198. Shard 5125, of the hottest fork, began to move from machines {78, 137, 195} to {136, 194, 77} at second 77, a replica at a time. From 92 it was on **{136, 194, 195}**, and the last copy was ordered only at 121.
At 122, 195-4 was elected on the far side of the cut, the only election there. 136-4 led again at 157, and the refusals ended at 156. So the clients had no majority of that shard for the whole cut. The nodes had no zones, so no rule was broken.

**This was an outage of part of a fork, and not only overload.** The longest gap hid it, because a commit on any of a branch's shards ends its gap.
In some seconds generator 200 had three quarters of its work refused, far more than that shard's share. I infer that calls for the lost shard filled the sessions and backlogs that the others need. Nodes that lead little, the first of machines 0 to 4 and 66 to 69, failed 5,000 to 20,000 calls each in a window.

**It also cost the collection pass.** At 186 the pass started again from its scan, because one branch was not swept: "no majority of shard 5125". It had already done so at 50, for a timeout on `main`. So the 285 s were three attempts.

## The calm seconds

| Share of operations in seconds 200 to 240, % | Over 50 ms | Over 100 | Over 250 | Over 1,000 |
| --- | --- | --- | --- | --- |
| Edits, at the client | 4.5 | 1.05 | 0.25 | 0.02 |
| Commits, inside the node | 1.1 | 0.35 | | |
| Strong transactions, at the client | 23 | 5.7 | 1.26 | 0.41 |

**Weak operations.** Ten nodes had 63 to 78% of the commits over 100 ms in each window, and they were mostly others each time. The table has the 508 windows of busy leaders from second 178 on.

| The leader's window | Share of commits, % | Of those, over 50 ms, % |
| --- | --- | --- |
| No election on the node; one or more | 84; 16 | 0.9; 4.9 |
| Its machine under 2 busy cores; 2 to 2.5; more | 77; 22; 0.5 | 1.0; 3.2; 19 |
| Its worst second had under 0.5 cores stolen; over 1.5 | 75; 2 | 1.4; 4.6 |

These are correlations: a stall causes both slow commits and elections. Of 9,747 pauses of the JVMs in the last 70 s, 170 took over 50 ms, and the median 9.
Three quarters of the edits over 50 ms were not that slow in the node's commit. The rest of the time is in an edit's reads, the queue before the lane, the network or the generator, and the samples cannot part these.
Generators with under 0.2 cores stolen had a median edit p99 of 48 ms, and those with over 0.8 had 71. Generator 200 lost a whole core on average.

**Strong transactions have two tails.** Their median of 35 ms is that of 2.3 edits, so nearly a quarter miss 50 ms, and an ordinary generator's p99 was mostly 60 to 300 ms. No cure of stalls alone meets that limit.
The tail of seconds is the hottest forks'. In second 180 generators 200 and 201 had strong p99s of 5.9 and 5.0 s, beside edit p99s under 100 ms, while no other was over 330.
**Inferred:** that is the queue for a fork's hottest entity. The first fork has 240 strong transactions a second, of which about 45 read that entity, so a lease held for 22 ms fills it. Dividing the fork makes the hold longer, since a commit then takes two rounds.
The one reason of refusal that the results kept, the last, was this queue.

## Fixes, by what they should gain

| | Change | To reproduce on one machine |
| --- | --- | --- |
| 1 | **Divide a fork in one step, by its offered load.** A client tells its node how many calls its `Backlog` holds and sheds for each branch, and the lane reports served plus shed. `SplitPoints.byLoad` returns as many cuts as leave each part at half a lane. `Unloading` places all parts in one plan, on different machines, and copies them side by side. Cut at once, while the fork is nearly empty and a copy is cheap. Aim: 5 s for 56, and most of 856,000 refusals | `HotForksTest` with 30 nodes or more, and one fork offered 2.5 lanes from the first second. Count the steps, and the seconds to the last refusal |
| 2 | **Open the night's connections in `branch prepare`.** `Warming` already tells a node whether it will carry load. Its fork lanes, and its followers', then dial the holders and `main`'s nodes through `Links`, paced. Count the dials by kind of peer first. If most are for rare misses of the image, send those through the holder, so that the connections are never needed. Aim: most of the first 522,000 | 30 nodes with TLS and a wide `main`, `noisy-night.json` with no ramp or warm-up. Count sockets and the time of the `handshake` threads before and after second 0; neither should rise |
| 3 | **Move a shard between copysets in one change.** `Plan.move` fills all three new replicas as learners, and joint consensus swaps the sets. `Balancer.bringHome` then has nothing to finish. As a first step, let it finish a begun move before any split. Aim: the cut's 276,000 | In the simulation, have relief copy a shard, and after each step cut off one node of each set. The clients' side must keep a majority |
| 4 | **Keep one lost shard from holding up the rest of its branch.** `Conversation` and `Attempts` hold its calls apart, with a bound of their own, and do not send them round other nodes. Confirm the inference first | Divide a busy fork in four, and stop two replicas of one part. No more than a quarter of its weak calls should fail |
| 5 | **Try a failed branch's sweep again with the same mark**, in `PassRun.visitAll`, while the mark is valid. It should save two of the three attempts | The same stop, for 30 s of a sweep. Count the scans |
| 6 | **Leave headroom.** `OverloadRebalancer` waits for 95% in a lane's first 30 s, and 80% later. Size the parts of a divided fork for 50%, and give them machines that lead no other forks | A fork at 75% of a lane, and `--disturb stalls` |
| 7 | **Let a starved leader hand over at the start.** Find out why `SlowLeader` did not; probably no follower looked better. A lane that waits five times as long as it runs should go to any follower that waits much less. Have `prepare` also move leaders off nodes that stay cold | Hold one leader to a fifth of a core from second 0, and the others to two thirds |
| 8 | **Shorten the strong path and its lease.** Send a transaction to the leader of its hottest entity, and pass the lease on when the commit is prepared there. This needs a design, and a trace of one transaction's rounds before it | One fork on four shards, with 240 strong transactions a second, the night's skew and 4 ms of delay. Measure the hold |

Fixes [2](../design/first-seconds.md) and [4](../design/client-shard-gate.md) have since been built.

The next run should keep refusals by reason and fork, each fork's shards, the gap for each shard, and the time at which each call reached its lane. The first and the last would have settled most of what is inferred here.

**Wrong guesses.** I expected the packing and the 69 cold nodes to explain the minute; both were small beside two forks and the first seconds. [The earlier reading](tail-at-full-size.md) put the refusals of the two busiest generators down to their being full. This time they were not full, and the two busiest still had the refusals.
