# What the slowest requests waited for on 1,000 nodes

This reads the samples and logs of [the second run](whole-test-full.md), and tries its suspects on one machine. Machines were sampled each second, and nodes every 20 s.
Nodes gave only their mean time for a commit, so the tables have means, and no single request was traced.

## The machine's own load matters more than its stolen time

Each of the 2,500 windows of 20 s in which a node led forks, from second 40 on. The times are a commit's mean inside the node, in ms.

| Cores busy, of four | To 1.5 | To 2 | To 2.5 | To 3 | More |
| --- | --- | --- | --- | --- | --- |
| Share of the commits, % | 24 | 46 | 28 | 2 | 0.2 |
| Time | 11 | 13 | 19 | 45 | 117 |

| Stolen for each busy second | To 0.05 | To 0.1 | To 0.2 | To 0.4 | More |
| --- | --- | --- | --- | --- | --- |
| Time, with no change of leader in the window | 11 | 13 | 13 | 13 | 18 |
| With one | 22 | 30 | 23 | 26 | 37 |

I had expected the stolen time to explain the tail. Placement had already left only 2% of the commits on badly robbed machines.
The bad times were those of background work. The mean machine had 1.3 cores busy in seconds 290 to 340, 1.55 during the sweep, and 1.8 around seconds 150, 220 and 250, the last of which is a mark's scan. Those three spans of 10 s had 102 of the 282 handovers by slow leaders.
The sweep was [aborting its commits over and over](../bugs/collection/wide-commit-never-meets-all-leaders.md). In the calmest sample, the median of the 22 lightly loaded generators had p99s of 49, 36 and 101 ms.

## The 7,480 changes of leader

Each is put down to what the logs show just before it.

| Cause | Shards of `main` | Others | What the machines did, for the shards of forks |
| --- | --- | --- | --- |
| A slow leader handed over | 2,063 | 598 | The old machine's busy and stolen cores had risen from 2.2 to 3.1 within 3 s, and most of the rise in stolen time was gone 3 s later. The mean time was 13 ms before, and 12 after |
| An election | 1,419 | 333 | Nothing that a sample of a second shows. The time was 12 ms before, and 13 after |
| Back to the preferred leader, after one of those | 1,021 | 124 | |
| The controller, from a node that answers late | 699 | 184 | From a machine that lost 1.7 cores, and still 0.8 after 10 s, to one that lost 0.2 |
| The controller, for noise or load | 866 | 173 | From 0.3 stolen cores to 0.1. The time was 12 ms before and after |

**So the controller made a quarter of the changes, and not most.** Of its 5,255 requests, 3,253 only recorded a leader that had already taken over. Its moves from late nodes were well aimed.
A new leader's machine had 0.8 cores more busy for some seconds, against 0.4 later, though it had rehearsed. The median generator's edit p99 was 99 ms in samples with two changes or fewer, and 175 with over ten. So changes add to the tail, and are not its base.

## On one machine

`noisy-night.json` on nine nodes with warm followers, beside other work that shared the disk. The figures are edits over 50 ms, out of 3,000 a second.

| The busiest node limps for | With handovers | Without |
| --- | --- | --- |
| 1.2 s | 7, 139, 166, 270, 1,683 | 0, 0, 31, 795, 2,545 |
| 4 s | 0, 76, 123, 205, 2,230 | 64, 439, 461, 879, 2,279 |

The largest of each cell is from the run's first 40 s, which were noisy throughout. So a handover pays for a spell of seconds, and not for a short one. A lane that is not full now waits 1.2 s in place of 0.5; 57% of that night's handovers were by such lanes.

| One node stops, by its role | For 40 ms | For 150 ms |
| --- | --- | --- |
| Leads forks | About 110 | About 100, most with a takeover |
| The follower that the leader sends to | 0 to 71 | 2 to 4 |
| Any other | Mostly none | Mostly none; up to 260 |

**A follower's stall is not worth sending every entry to both**, which would cost each leader another follower's syncs. Nor did I build hedged calls to a second replica of a fork: half as many reads as edits were slow in a leader's stall, and their p99 is already within the limit under `stalls`.
Seconds in which the shared disk took over 100 ms for a sync had more slow edits than any stall.

Lanes in that night waited 100 µs for a core at each wake-up even when calm. I tried the kernel's remedies in turn within one run, on five cores, three periods of 20 s each:

| | Wait for each second run | Edit p99, ms |
| --- | --- | --- |
| As it is | 0.58 to 0.79 | 25, 32, 139 |
| Lanes, syncs and pauses with slices of 0.5 ms | 0.61 to 0.70 | 32, 41, 51 |
| Compilers and workers at nice 10 | 0.44 to 1.05 | 25, 33, 274 |
| Both | 0.39 to 0.55 | 22, 26, 41 |

Both together look better, but by less than the periods differ, and a thread of low priority can hold up a safepoint. I left it. It is the next thing to try across machines.

## Packing stays at 24

| Commits a second on the machine | On one lane: median; ninth decile, ms | On two |
| --- | --- | --- |
| 2,000 to 3,500 | 13; 33 | 11; 22 |
| Over 3,500 | 23; 55, in only 8 windows | 12; 21 |

With 48 forks the mean lane would have 3,300. Takeover does not help a lane that is nearly full. I tried 32 in the simulation, where the scene of `ColdSuccessorTest` then had a lane at 97% before its fault, and went back.

## The refusals, and the branch that stood still

The longest gap of 2.4 s was in second 0, while the generators were cold and full. From second 10 on, the longest was 1.4 s.
Of the refusals during the faults, 45,000 fell into seconds 194 to 201. In the sample of second 200, nearly all were on the two generators with 16,000 and 12,000 commits a second, which were refusing thousands in seconds with no fault too.
The other 30 had none in any sample after second 30, but for 203 and 125 on one each. So they are most likely the generators' own, which count work that they start over 2 s late. The results did not keep refusals by their reason.
A further 10 to 40 a second, all night, were probably strong transactions that queued for `main`'s hottest entity.

## What stands in the way

- **The hottest forks.** Relief split and copied them for the first 100 s and again later, in 34 splits and 46 copies, and their lanes were over 95% busy before each step. They have far more than 1% of the commits. [The open bug](../bugs/overload/hot-shards-pass-from-machine-to-machine.md) has what is missing.
- **Pauses of the JVM**, of 15 to 50 ms on shared cores. One of 43 ms started a takeover here. That night did not log them. A follower now logs how long its leader was silent.
- **A cold start of all nodes** took 33 s to regain the limits, on 8 cores. The nodes listened after 6 to 10 s, the catalog had a leader after 11, and the shards after 16, of 250 core-seconds in 40 s the compilers took 94. I changed nothing there.
