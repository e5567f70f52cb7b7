# Where a fork's commit spends its time, and doing each thing once in a beat

## The problem

In the second [whole test](../measurements/whole-test-full.md), the forks' leaders, their followers and the image's holders took 103 cores, where about 55 are allowed. The median edit took 21 ms.

## Where the time went

Processor time is in ms a second, as the mean of each role in seconds 250 to 350. The threads' times are counted on all nodes. The lanes' shares are from the profiles of ten leaders, five followers and two holders.
The profiler could not unwind over a quarter of the lanes' samples, all in Java code, and I spread those evenly over that code. Floors are estimates for hot code: 5 µs to receive a packet, 8 to send one, 40 for a sync.

| | A leader: events a second | Time | Floor | A follower: time | Floor | A holder: time | Floor |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Waking and receiving, with TLS | 760 times on a core; 3,250 packets | 37 | 16 | 14 | 2 | 34 | 14 |
| Sending | About 2,600 packets | 37 | 21 | 8 | 2 | 17 | 14 |
| Sessions, fibers and replies | 2,174 requests | 37 | 4 | 24, with the next two | 0 | | |
| Planning and admitting edits | 1,071 | 40 | 11 | | | | |
| Reads | About 1,200 | 32 | 10 | | | | |
| Misses, without their packets | 590 calls | 14 | 2 | | | | |
| Walks | 2 | 20 | 2 | | | | |
| Answering other nodes | | 8 | 1 | 7 | 1 | 61 | 5 |
| Applying | 1,071 commits | 26 | 5 | 13 | 5 | 24, with Raft | 1 |
| Raft | About 160 entries | 15 | 3 | 7 | 2 | | |
| The rest of the lanes | | 21 | | 14 | | 30 | |
| The log's thread | About 160 syncs | 29 | 6 | 23 | 4 | 6 | 1 |
| Compilers | | 21 | 0 | 8 | 0 | 13 | 0 |
| Store, workers, the JVM's collector and others | | 36 | 10 | 21 | 10 | 31 | 2 |
| **All** | 188, 211 and 57 nodes | **373** | 91 | **139** | 26 | **216** | 37 |

A node with no such role took 73, and that is part of each column. The JVM's collector took about 1%.

No row has over an eighth of a leader. Packets are within 2.5 times their floor, and Java code is 3 to 10 times above its own, since it runs cold. A fit over the leaders gives 140 µs for each time on a core, and 92 for a commit.
So the levers are how often each path runs cold, and how often another node is woken for one read.

## What was changed

| Change | What it does | What it gains by itself |
| --- | --- | --- |
| **Pipelined requests start once in a beat** (`TickQueues`) | The lane still reads its clients when the log wakes it, since that code is warm then. But their requests wait for the tick | The leader's lane 10 to 13%, and all lanes and syncs 10 to 14%. Edits are 1 to 2 ms faster, and reads 2 to 3 slower |
| **A tick logs its own commits** | A shard with nothing waiting had no timer set, so what a tick read waited a whole beat | 4 to 6%. A blocked caller's edit takes 4.3 ms, not 5.1, for 7 to 16% more packets |
| **Holders tick every 2 ms for pipelined callers** | Those see no answer before their entry's acknowledgement anyway. A call says so in a new `Urgency` | A real holder came on a core 1,200 times a second, and should need about 700. Not timed: one machine has too few leaders |
| **A warm follower gets one call in 1,024**, not 256 | Such a call cost it about 700 µs | By that estimate, 1.7 cores. Connections are opened as early as before |
| [Holders are taken back after a partition](../bugs/overload/image-stays-broken-after-a-partition.md) | | 45,000 reads a second of the shards for a minute, and several scans of `main` |

### Switches in warm processes

Throwaway switches were turned every 3 s, under 2,200 commits a second on one leader, on a busy machine. Figures are medians of six to nine turns, in ms a second. Triples are edit, read and strong transaction.

| Six nodes, no delay | The leader's lane | All lanes and syncs | Median | p99 |
| --- | --- | --- | --- | --- |
| Before | 396 | 792 | 9, 5, 17 | 24, 15, 41 |
| A tick logs its own commits | 379 | 743 | 9, 5, 16 | 18, 13, 35 |
| And requests wait for it | 384 | 743 | 8, 7, 17 | 18, 16, 33 |
| And followers apply every 100 ms | 382 | 744 | 8, 7, 17 | 19, 16, 32 |
| That, with a beat of 12 ms | 343 | 672 | 11, 9, 24 | 22, 19, 38 |
| With a beat of 16 | 306 | 619 | 13, 12, 30 | 28, 25, 49 |

Holding gains nothing there, since the acknowledgement comes before many requests have. So the next trial held each follower's sync back by 2.5 ms, as distance would. Three clusters of four nodes ran side by side.

| Without holding; with it | The leader's lane | All lanes and syncs | Median with it |
| --- | --- | --- | --- |
| The JVM's options of the whole test | 443; 400 | 800; 687 | 13, 9, 22, against 14, 7, 23 |
| With huge pages | 411; 367 | 731; 632 | 12, 9, 22 |
| And full inlining, whose compilers took 45 more | 387; 338 | 656; 593 | 12, 9, 21 |

A third trial, with the finished code, met stalls of seconds. It showed 3 to 10% for the tick's own commits, and nothing for holding, on lanes that seldom got to rest.

### Old and new in turn

fb047de4 and 314b0330, three runs each on a quiet machine without delay, for 12 s after 35 of warm-up. The cost includes compilers, which were still much of it. All checks passed, and nothing was refused.

| | Median edit | Median read | Edit p99 | µs a commit | Packets a commit |
| --- | --- | --- | --- | --- | --- |
| Pipelined, 2,200 a second: old | 9.1; 8.5; 8.6 | 5.2; 5.1; 4.7 | 34; 20; 20 | 751; 542; 523 | 3.46; 3.37; 3.20 |
| New | 8.2; 8.0; 8.0 | 6.9; 6.7; 6.7 | 23; 18; 18 | 606; 504; 550 | 3.22; 3.14; 3.22 |
| Blocked callers, 1,640 a second: old | 5.6; 5.1; 5.1 | 3.0; 2.8; 2.4 | 13; 13; 13 | 735; 657; 683 | 4.05; 3.93; 4.13 |
| New | 4.4; 4.3; 4.3 | 2.3; 2.6; 2.6 | 13; 12; 11 | 730; 723; 700 | 4.71; 4.22; 4.41 |
| `packed.json`, 20,000 a second: old | 9.9; 9.7; 9.6 | 4.4; 4.3; 4.3 | 52; 22; 21 | 134; 125; 131 | 1.40; 1.41; 1.42 |
| New | 8.9; 8.8; 9.0 | 6.8; 6.7; 6.7 | 22; 21; 20 | 128; 120; 128 | 1.43; 1.41; 1.39 |

So a scenario that waits meets its 5 and 3 ms on one machine. The gain in cost lies within the noise there, as the first trial foretold.

### A tenth of the whole test

6e598c44 had these changes and many others, on 100 nodes. In calm seconds the medians were 13, 11 and 28 ms. It ran once, so it shows no change by itself.
The holder behind the partition was taken back a second after the heal. The run also showed [a part that a failed move dropped](../bugs/overload/failed-move-drops-a-part.md),
and that the retries for shards without a majority, 6,500 a second, all go to the six nodes that clients were given as their first addresses. That is not changed.

## What failed, or was not built

| Idea | Finding |
| --- | --- |
| Followers apply in batches of 100 ms | No gain in two trials. Applying is bound by misses in the row cache and the store's buffer, which a batch does not share |
| A beat of 12 or 16 ms | It saves 10 and 17%. But a strong transaction takes two beats, and its p99 was 38 and 49 ms without any distance. `Pace.BEAT_MILLIS_MAX` is the place, if cost ever matters more |
| The parallel collector, for its cheaper barriers | No gain, and pauses of 7 to 70 ms |
| A read's reply waits for its session's commits | By a model of the skew, 18% fewer replies, for 2 ms on those reads. The trial showed none, probably since its holder answered within the tick |
| Holders send popular entities ahead | The 39% of reads that missed are just the first reads of each entity: a leader that had seen 400,000 reads would miss 40% with any cache. A filled cache would miss 27%. That is about 3 cores, but only a full-size graph can show it |
| A cache of inherited content | Built (848b28e0) and taken out. 18,600 reads a second went to the shards that the image's counters do not explain, and I took them for the strong transactions' 20,000 reads of "whole entities". But those ask for no content. The cache served 36% of such reads at the night's skew, from an eighth of the memory, and may suit another workload |
| Commits first in a tick, and reads during the replication | By estimate edits gain 1.5 ms, and reads that miss lose 2 |
| A follower syncs on its lane, or by asynchronous writes | 4% [earlier](fewer-events.md), and a slow disk would stop the lane. A fifth of the sync's time is the inode, which only a file system without a journal writes |

**Wrong guess:** that the follower's applying was cold code, as everything else is.

## What stands in the way

Together these changes take perhaps 12 of the 103 cores, by estimate. That does not reach 55.

- Of the 103, about 31 are what any node costs, on 460 nodes.
- A beat costs its leader and followers about 2 ms, some of that for its replies' packets: from 125 beats a second to 62, the first trial's sum fell by 125 ms. Twice the forks on a lane would halve most of that, for up to 15 cores, but lanes with over 3,500 commits a second had twice the latency.
- A miss costs about 150 µs on both sides, and there is one for every two commits, each in a packet of its own, since the image has 45 parts.
- Some 14,000 reads of the shards a second are neither misses nor `main`'s reads of one entity, and each wakes a quiet node. By the workload, most should be those of walks on `main`: eight a second, of 1,000 entities each, which the image only predicts. I have not traced them.
- A commit and its read run about 55 µs of logic in a warm lane, in which no method has 3%.
