# The whole test on 1,000 nodes

## The question

[A tenth](whole-test-tenth.md) misses every limit on time and cost. Which of its costs stay the same for each node at ten times the size, which grow with the cluster, and does anything stop the run altogether?
Only 1,000 nodes on machines of their own can say: founding, the catalog's spread, a fork of 4,096 shards and a mark on all nodes have never run there beside a night. A rehearsal on 25 nodes checks the scripts first.

## The first run: release 0.5.0

**It reached the sync for the first time, the checks up to there passed, and it missed every limit on time and cost.** 1,000 nodes ran five to a machine on 200 virtual machines of 4 cores, with 32 such generators and a partner of 12 machines of 6 cores.
The least round trip was 2 ms. The graph, the forks and the rate were of full size. The night was cut to 300 s and the sync after 112 s, to keep the run to 321 core-hours. Eight machines ran a profiler. It is one run.

### Where the time went

Shares are of the hosts' 800 cores, up to the moment when nine tenths had finished, from each machine's counters. *Network* is the busy time outside the nodes' processes, nearly all of it the virtual network's.
*Stolen* is time in which a machine wanted a core that its hypervisor withheld. *Idle* machines wait for requests.

| Phase | Took | The limit, and how it is counted | Half; nine tenths; the last finished | Computing; network; disk; stolen; idle, % | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Founding | 65 s | 13 s: five JVMs start on 4 cores, at 10 core-seconds each | Hosts: 52; 55; 65 s | Not sampled | All wait for one catalog to admit 1,000 nodes, and it turned away 5,500 reports in the run |
| Loading entities, 300 GB | 224 s | 9 s: 23 core-seconds a GB for building three copies of the tables, on 800 cores | Generators: 159; 178; 224 s | 19; 11; 1; 12; 58 | A slower machine. The last generator lost 2.1 cores to its hypervisor while it used 0.5, and each has a fixed share |
| Loading 120 million links | 61 s | Within those 9 s | Generators: 53; 57; 61 s | 22; 10; 1; 11; 57 | No tail to speak of |
| The night's first 40 s | 4.1 million refused | None refused | | 30; 18; 1; 15; 37 | Cold code on full lanes. The compilers took 46 cores, and the image was still being built |
| The night, seconds 60 to 100, with no fault | 144 cores, or 730 µs a commit | 29 to 51 cores: the roofline's 140 to 250 µs | Edits: median 26 to 46 ms, slowest 1% 2.2 s. The floor is two round trips, 4 ms | 18; 14; 1; 15; 52 | Slower machines: see below |
| The night with a mark and `torture` | 213 cores | The same | Edits: 27 to 39 ms; 0.7 to 1.2 s. Strong: 51 to 72 ms; 3.5 to 4.2 s | 27; 14; 1; 15; 43 | Strong transactions queue for `main`'s hottest entity |
| A collection pass in the night | 79 to 135 s | 13 s, which it took just before the night | | Within the night's | Waiting for others. The trace took 118 s in place of 7.6, since each step down the river waits for one of 48 workers |
| The sync | 4.2 million of 50 million records in 112 s | 21 s for all: 1,500 core-seconds at the floor for building tables, on the partner's 72 cores | Not finished | The partner: 43 busy; 1; 15; 42 | A fault. After one timeout of the partner's catalog, all chunks went through one process |

The verdict had 188 cores, p99s of 3.5, 3.4 and 4.7 s and 5.6% refused outside the faults. No garbage went within the night. `torture` broke no promise on data in 14,960 snapshots and 6,689 strong transactions,
but failed on 11 reads that were refused their stamp. No node had over 1.9 GB of memory.

**So the machines mostly wait, and what they wait for is a few of them.** Half of all cores were idle while the median edit took ten times its floor.

### The machines differ, and stay so

| Seconds stolen for each busy second | Tenth percentile | Median | Ninth decile | Worst |
| --- | --- | --- | --- | --- |
| Of a machine, over the night | 0.08 | 0.32 | 1.07 | 3.6 |
| Of a machine in one second | 0.01 | 0.20 | 1.72 | 8.1 |
| The same, among the half that had been quietest during the load | 0.01 | 0.10 | 0.78 | 6.0 |

A machine's figure correlates at 0.91 with that of the next second, at 0.82 after 5 s, and at 0.6 after two minutes. I had taken stolen time for short spells that strike anywhere, to be answered by reacting fast.
It is as much a property of the machine, and only a tenth of the nodes lead forks, so choosing them matters. The controller's absolute rules marked nodes as late 1,258 times, and asked for 9,245 handovers. The generators were robbed too, by 0.5 of a core in the median and 1.9 at worst, which no change of the store can mend.

### What a commit cost, in seconds 60 to 100

| Role | Nodes | Cores | Lanes; compilers; log syncs | Packets a second, each |
| --- | --- | --- | --- | --- |
| Leads forks | 85 | 53 | 42; 4.5; 3.2 | 7,070 |
| Follows them | 116 | 19 | 11; 1.6; 3.4 | 433 |
| Holds an image | 54 | 13 | 11; 0.6; 0.4 | 3,072 |
| Only holds `main` | 744 | 59 | 37; 7.4; 5.4 | 257 |

Each role costs about what it did in the tenth, so nothing in the calm night grows with the cluster but the theft. A lane of the last kind woke 197 times a second, at 250 µs each. The virtual network took another 105 cores for 5 packets a commit.

## A tenth again, after the first changes

Takeover, handovers by slow leaders and placement by stolen time all react to machines that stall, which one machine can only imitate. Do they calm such a cluster down, or stir it up? A tenth is the least that has enough machines to choose among.

8b09c47a ran for 240 s, with `branch prepare` before the night, in 28 core-hours. Its machines lost a third of their busy time, and two or three of them far more.

| | 0.5.0's second tenth | After the first changes |
| --- | --- | --- |
| Refused in the cold start, and in calm | 37,253; 0 | 0; 0 |
| The edit p99 of calm periods of 10 s | 110 ms over all of them | 62 to 590 ms |
| µs a commit in calm | 729 to 890 | 870 |
| Refused during the faults and the heal | 126,135 | 25,300, nearly all after the heal |
| Refused as `torture` began | | 17,800 |
| The sync of 5 million records through crashes | 139 s in the first, on half the cores | 40 s |

So the start and the faults are far better, and the calm tail and the cost are not. Handovers did not run away: 54 by slow leaders in all. `torture` is as large here as at full size, so it weighs ten times as much. Its verdict had not come when the machines were given back.

## The second run: with takeover, prepared images and the new sync

What do the changes gain at full size, and where is the bottleneck now? ce806c46 ran on the same numbers of machines, but the partner's had 8 cores. The night took 360 s, and the run 347 core-hours.

**It ran to its end, with all checks and 2,601 digests right, and still missed every limit but one.** These machines were quieter: their hypervisors withheld 45 cores, against 120. So part of every gain below is theirs.
That build also had [a wrong answer](../bugs/transactions/repeated-decision-hides-an-add.md) for a strong read after an `add`, which the benchmark does not use.

| Phase | Took | The limit, as above | Half; nine tenths; the last finished | Computing; network; disk; stolen; idle, % | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Founding | 52 s | 9 s, with the archive of classes | Hosts: all within 3 s | Not sampled | All wait for the last host to start, and for the catalog |
| Loading entities | 129 s | 9 s | Generators: 102; 109; 129 s | 21; 16; 1; 5; 58 | A slower machine: the last generator lost 1.2 cores |
| Loading links | 40 s | Within those | Generators: 33; 36; 40 s | 24; 7; 0; 4; 65 | |
| `branch prepare` | 105 s | About 25 s: 20 core-seconds of compiling on each node | All at the warm-up's limit of 90 s | 89; 1; 0; 3; 7 | More work: the scratch clusters cost twice what the compilers do |
| The night's first 40 s | 892,000 refused | None | | 21; 18; 1; 5; 55 | The generators: see below |
| Seconds 40 to 130, with a sweep | 178 cores | 29 to 51 | Edits: median 20 to 24 ms, slowest 1% 0.3 to 1.4 s | 22; 15; 1; 5; 56 | A few generators, and leaders on robbed machines |
| The faults, 35 s | 47,800 refused | None, with a majority on the clients' side | Edits: 26 to 36 ms; 1.2 to 2.1 s | 24; 14; 1; 7; 53 | Not traced. Shards with two replicas behind the cut cannot commit |
| Seconds 240 to 355 | 148 cores | 29 to 51 | Edits: 20 to 29 ms; mostly 2.1 s | 18; 16; 1; 5; 59 | One slower generator |
| The pass that removed the garbage | 256 s | 13 s, and about 10 for its 400,000 deletions | | Within the night's | It waited by choice: the pacer held its deletions to 2,000 a second. Its trace took 29 s, against 118 |
| The sync, through 36 crashes | 108 s | 16 s, on 96 cores | Records: 64; 95; 108 s | The partner: 50 busy; 1; 2; 47 | Faults: 400,000 a second during the crashes, and 800,000 after them until the queues ran dry |

| The verdict | 0.5.0 | Now | Limit |
| --- | --- | --- | --- |
| Cores | 188 | 173 | 100 |
| p99 outside the faults, s | 3.5, 3.4, 4.7 | 2.1, 2.1, 2.5 | 0.05 |
| Refused outside the faults | 5.6% | 1.0% | 0.01% |
| From the heal until nothing is refused | Never | At once | 10 s |
| From the heal until all limits hold | Never | Never | 10 s |
| The longest that a branch could not commit, s | 8.3 | 2.4 | |
| The pass with a killed worker | 135 s | Not tried: no mark ran while the script waited for one | 30 s |
| Garbage removed within the night | None | 93% | Some |
| The sync | 8% in 112 s | All in 108 s | 100 s |
| `torture` | Failed | No verdict: it still merged 440 s after it began | |

### The generators now set the p99

A p99 of just over 2 s is the generator's own bound on starting an operation late. Their machines were 75 to 90% busy, half of it in the virtual network, against 55% in the first run. The clients themselves took 252 µs a commit, against 225.
The forks are dealt out by number and not by load, so one generator had 19,000 commits a second and another 2,900. Each generator also printed every tenth second's p99:

| Seconds | The median generator's p99s, ms | Samples with an edit p99 within 50 ms | Refusals in those samples |
| --- | --- | --- | --- |
| 0 | 1,680, 1,594, 2,093 | 0 of 32 | On many. Their JVMs are cold, and all their machines were full |
| 20 and 30 | 131, 79, 261 | 0 of 64 | 13 |
| 40 to 140 | 124, 81, 239 | 12 of 352 | 0 |
| 260 to 350 | 98, 65, 168 | 24 of 320 | 25,000, of which 23,300 on one generator that lost 1.9 of its 4 cores |

So the store's own p99 is probably near 100, 65 and 170 ms or below, and the verdict's 2 s is the test rig's. I have not shown that by a run with enough generators. I sized them by the first run, in which the store was too slow to keep them busy.

### What stands in the way

1. **The rig.** It needs twice the generators, forks dealt out by their load, generators whose code is warm before the night, and a loader that moves a slow generator's share to others. `torture` must end its merges with `main` in time, and the worker's death must wait for a mark.
2. **The cost has not fallen.** In the last 100 s it was 139 cores, against 144 in the first run's calm minute.

   | Role | Nodes | Cores | In the first run |
   | --- | --- | --- | --- |
   | Leads forks | 185 | 63 | 85 nodes, 53 |
   | Follows them | 218 | 29 | 116, 19 |
   | Holds an image | 56 | 11 | 54, 13 |
   | Only holds `main` | 541 | 37 | 744, 59 |

   Half the packing doubled the leaders and followers, which pay by the beat and not by the commit, and it took all that the quiet nodes saved. With takeover, the old packing may do again; that needs two runs in turn.
   A node that only holds `main` still takes 0.06 of a core for 4 commits a second. Fewer, fuller wake-ups are the only lever that has been found: a lane's wake-up costs 200 µs or more, nearly whatever it does.
3. **The median is five times its floor**, 21 ms against 4. Half of the machines' time is idle, and lanes wait for a core for a quarter to two thirds of the time that they run.
4. **Leaders still move too much.** There were 7,480 changes of leader in the night, 5,255 of them asked for by the controller, and 282 handovers by slow leaders. [A later reading](tail-at-full-size.md) found that the controller made only a quarter of them.
5. **The pacer is too meek for a sweep** on these machines, since lanes always wait a little for a core. That guess was [probably wrong](../bugs/collection/wide-commit-never-meets-all-leaders.md).
6. **The sync lacks 8%.** Its first 10 s moved under a million records. It also ran beside a needless scan: the 2,600 forks of an empty snapshot had all of `main` read for an image of one entity, for 116 s.

## A tenth with a new rig

Does the rebuilt [rig](../design/test-rig.md) work across machines, and what is the store's own tail once the generators keep up? 6e598c44 ran for 240 s on 100 nodes, in 19 core-hours.

The checks of the answers, 261 digests and `torture` passed. Loading 30 GB [by files](../design/loading-by-files.md) took 68 s, and the pass with a killed worker 12 s. Calm seconds had medians of 13, 11 and 28 ms, and an edit p99 of about 30.
But the p99 outside the faults was 390, 280 and 580 ms, and 0.13% was refused. Most spikes came in the first 2 to 4 s of a collection pass, of which one began every 20 s. The JVM's own log showed a second cause: 80 of 99 remark pauses took over 40 ms, which is enough to start a takeover.
Both were worked on before the next run, which had 70 such pauses among 3,942. A commit cost 1,144 µs, with `torture` at its full size.

## The third run: with enough generators

What are the store's own p99 and cost at full size, with generators that keep up, [promises by heartbeat](../design/heartbeat-promises.md) and [one start for each beat](../design/once-a-beat.md)? 3164cb16 ran with 36 generators and a night of 240 s, in 264 core-hours.

**It missed every limit on time and cost, and was no better than the second run.** Only loading was. The generators were half idle, so this time the tail is not theirs. I had expected about 100 ms and 120 cores.
All edits and amounts that were read back were right. The budget ended during the sync, so no digests were compared. `torture` ran, but I lost its verdict: its history made that machine's results too large to fetch with the others'.

| Phase | Took | The limit, as above | Half; nine tenths; the last finished | Computing; network; disk; stolen; idle, % | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Founding | 79 s | 9 s | Hosts: 76; 77; 79 s | Not sampled | All wait for the last host, which started 32 s after the first |
| Loading 300 GB and 120 million links, by files | 78 s, against 170 | 9 s | Generators: 71; 73; 73 s | 27; 15; 1; 5; 53 | No tail, since free generators take the rest |
| `branch prepare` | 74 s | About 25 s | Cut off at 30 or 60 s | 54; 6; 0; 3; 36 | 69 nodes were not fully warm by then |
| The night's first 60 s | 201 cores; 1.4 million refused | 29 to 51 cores; none refused | Edits: median 17 to 78 ms, slowest 1% 1.3 to 5.2 s | 25; 23; 1; 7; 44 | First 160,000 new connections and the compilers filled the machines. Then more work: the two hottest forks each exceed a lane, and were divided in many steps |
| Seconds 60 to 118 | 187 cores | The same | Edits: 15 to 18 ms; 0.12 to 1.7 s | 23; 16; 1; 7; 53 | A surge on the hottest fork's lanes, of unknown origin |
| The faults, 32 s | 173 cores; 276,000 refused up to second 160 | None, with a majority on the clients' side | Edits: 16 ms; 1.1 s | 22; 14; 1; 7; 56 | A fault: a shard of a hot fork was being moved, and had two replicas behind the cut |
| Seconds 170 to 235 | 162 cores | The same | Edits: 15 ms; 79 to 300 ms. Strong: 34 ms; 230 to 860 | 20; 15; 1; 7; 56 | Elections and busy machines. The pass's third mark ran in this time |
| The pass that removed the garbage | 285 s | About 23 s | | Within the night's | It began three times. A barrier timed out, and then a scan of that shard behind the cut, and each time the mark was thrown away |
| The sync, through 36 crashes | 39 of 50 million records in 106 s | 16 s | Records: half after 87 s | The partner: 50 busy; 1; 6; 43 | Faults: 150,000 a second during the crashes, where the second run had 400,000 |

| The verdict | Second run | Now | Limit |
| --- | --- | --- | --- |
| Cores | 173, over 360 s | 189, over 240 s | 100 |
| p99 outside the faults, s | 2.1, 2.1, 2.5 | 1.8, 1.7, 3.2 | 0.05 |
| Refused outside the faults | 1.0% | 1.7% | 0.01% |
| From the heal until nothing is refused; until all limits hold | At once; never | 5 s; never | 10 s |
| The pass with a killed worker | Not tried | Not tried: one pass took the whole night, and the script waits for a new one | 30 s |

| Role, late in the night | Nodes | Cores | In the second run, after its sweep |
| --- | --- | --- | --- |
| Leads forks | 196 | 70 | 185 nodes, 63 |
| Follows them | 237 | 35 | 218, 29 |
| Holds an image | 52 | 14 | 56, 11 |
| Only holds `main` | 515 | 44 | 541, 37 |

So the gains of 10 to 20% that each change showed on one machine did not show here. The two runs cannot settle whether they are real: this one's period was two minutes nearer the start, had a mark in it and 14 cores of compilers, and its machines lost 58 cores to their hosts against 45.
Only two builds in turn on the same machines can. The shorter warm-up, which I had asked for to fit the budget, may have cost more than it saved.

What I had got wrong: I had put the second run's p99 down to the generators. They were full, but the first minute is bad without them too. And I first read the long pass as a slow sweep, though no deletion had begun when the night ended.

### What stands in the way now

1. [The first minute](first-minute-at-full-size.md): connections that are opened only under load, and hot forks that are divided step by step. That is five sixths of the refusals.
2. [A pass that starts again](sweep-at-full-size.md) whenever one step times out.
3. [The sync during crashes](sync-at-full-size.md), which probably queues more than its calls' deadline allows, now that all of the partner's nodes lead.
4. The cost, which is 1.6 times the limit even late in the night. No design that halves it has been found. The known levers are 48 forks a lane (up to 15 cores), a beat of 12 ms (a tenth of the leaders' cost) and code that is compiled before the night (14 cores). The first two lengthen the tail.
5. The calm p99 of about 90, 80 and 300 ms, with 19 changes of leader a second.

## The fourth run: with the first minute's, the sweep's and the sync's fixes

The questions, which only the full size can answer: are [the hottest forks](../design/hot-forks.md) divided within seconds, and does the night start without [a storm of connections](../design/first-seconds.md)?
Does a pass end within 30 s beside the night, and the sync within 100 s through its crashes?

47a747cd ran on the same numbers of machines with a night of 300 s, in about 330 core-hours. Its hosts lost 73 cores to their hypervisors, against 58 in the third run.

**It is the first run in which every check of the answers passed: the benchmark's, 2,601 digests and `torture`. It refused a sixteenth as much as the third, but still missed every limit on time and cost except the end of refusals after the heal.**

| Phase | Took | The limit, as above | Half; nine tenths; the last finished | Computing; network; disk; stolen; idle, % | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Founding | 72 s | 9 s | Hosts: 68; 70; 72 s | Not sampled | All wait for the last host, which started 33 s after the first |
| Loading | 82 s | 9 s | Generators: 73; 76; 76 s | 32; 7; 1; 10; 51 | No tail |
| `branch prepare` | 92 s | About 25 s | Cut off | 52; 0; 0; 5; 43 | 73 nodes were not fully warm by then |
| The night's first 90 s, with the sweep of 389,000 entities | 191 cores; 92,000 refused | 29 to 51 cores; none | Edits: median 15 to 20 ms; slowest 1% 2.4 s in the first 20 s, and 0.12 s after a minute | 24; 16; 1; 9; 50 | More work: the hottest forks, until they were divided |
| Seconds 90 to 145 | 153 cores | The same | Edits: 14 ms; 80 to 90 ms. Strong: 31 ms; 230 to 490 | 19; 13; 1; 8; 59 | See [the tail](tail-of-the-fourth-run.md) |
| The faults, 37 s | 172 cores; under 700 refused | None | Edits: 16 to 18 ms; 0.1 to 0.4 s | 21; 15; 1; 8; 54 | A fault |
| Seconds 195 to 295 | 148 cores | The same | Edits: 15 ms; 86 to 140 ms, but 520 in one period of 20 s | 18; 13; 1; 9; 59 | The same page |
| The pass that removed most garbage | 115 s | About 23 s | | Within the night's | Waiting for others: its 450 deletions took 87 s. Its mark took 18 s, against 35 |
| The sync, through 36 crashes | 115 s | 16 s | Records: 70; 100; 115 s | The partner: 42 busy; 1; 13; 44 | Faults, and then a tail at half the rate |

| The verdict | Third run | Now | Limit |
| --- | --- | --- | --- |
| Cores | 189, over 240 s | 171, over 300 s | 100 |
| p99 outside the faults, ms | 1,800, 1,700, 3,200 | 340, 250, 1,100 | 50 |
| Refused outside the faults | 1.7% | 0.11% | 0.01% |
| From the heal until nothing is refused; until all limits hold | 5 s; never | At once; never | 10 s |
| The longest that a branch could not commit | Over 10 s | 1.2 s | |
| The pass with a killed worker | Not tried | 76 s. Later passes took 27 to 41 s | 30 s |
| The sync | 39 million records in 106 s | 50 million in 115 s, with 8 calls repeated | 100 s |

All the day's changes ran together, so this run does not say what each gained. It had two options of the JVM that keep cold code from being compiled again. Those were [taken back](../design/first-seconds.md) afterwards, since they slow warm code.

## The fifth run: the whole ten minutes

The question: what is the verdict of the release's code over the test's full length, with the fourth run's causes worked on?

8c2b36ff ran for 600 s, in about 460 core-hours. It is the only run of the test's full length.

**All checks of the answers passed again, and every figure of time and cost but the pass with a killed worker was worse than in the fourth run.** Its machines were much noisier: their hosts withheld about 120 cores, against 70, and loading, whose code was the same, took 116 s against 82.
The build also differed, so one run of each cannot part the two causes.

| Phase | Took | The limit, as above | Half; nine tenths; the last finished | Computing; network; disk; stolen; idle, % | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Founding | 102 s | 9 s | Hosts: 93; 95; 102 s | Not sampled | All wait for the last host, which started 40 s after the first |
| Loading | 116 s | 9 s | Generators: 100; 102; 102 s | 22; 12; 1; 13; 52 | No tail |
| `branch prepare` | 97 s | About 25 s | Cut off | 48; 5; 0; 8; 39 | 172 nodes were not fully warm by then |
| The night's first 150 s | 244 cores; 911,000 refused | 29 to 51 cores; none | Edits: median 23 to 45 ms; slowest 1% 0.4 to 2.8 s | 31; 19; 1; 16; 34 | Half of the refusals came in the first 30 s, on colder code. A second burst began with the sweep's deletions |
| Seconds 150 to 290 | 159 cores | The same | Edits: 17 to 20 ms; 140 to 300 ms. Strong: about 42 ms; 0.6 to 2.3 s | 20; 14; 1; 15; 50 | Not traced |
| The faults, 39 s | 202 cores; about 60,000 refused | None | Edits: 27 ms; 0.9 s | 25; 15; 1; 14; 44 | A fault |
| Seconds 390 to 595 | 176 cores | The same | Edits: 19 ms; 130 to 310 ms | 22; 16; 1; 15; 46 | Not traced. Marks ran back to back |
| The pass that removed most garbage | 464 s | About 23 s | Entities: 175; 400; 459 s | Within the night's | Waiting for others: for its last 280 s it made one deletion a second |
| The sync, through 36 crashes | 170 s | 16 s | Records: 118; 156; 170 s | The partner: 36 busy; 1; 15; 49 | Faults. It also stood nearly still for 10 s, three times, and repeated 897 calls. That is not traced |

| The verdict | Fourth run | Fifth | Limit |
| --- | --- | --- | --- |
| Cores | 171 | 194 | 100 |
| p99 outside the faults, ms | 340, 250, 1,100 | 810, 690, 2,500 | 50 |
| Refused outside the faults | 0.11% | 0.45% | 0.01% |
| From the heal until nothing is refused; until all limits hold | At once; never | At once; never | 10 s |
| The pass with a killed worker; the longest pass | 76 s; 115 s | 57 s; 464 s | 30 s |
| The sync | 115 s | 170 s | 100 s |

**One change was taken back because of this run.** 103f38df spread a sweep's deletions over 128 nodes at once, which was three times as fast in a simulation of 12 nodes. Here the deletions took 400 s against 87, and clients were refused 375,000 times as they began.
The survey before them was five times slower too, so noise and overload may explain much of it. But the change showed no gain, and the old way has had a better run. A likely cause is that so many commits on thousands of shards each timed out, and fell to the coordinator, which runs two at a time; that is inferred. So the release has the fourth run's sweep, and that exact build has not run at full size.

The other differences stay. The first 30 s refused five times as much, perhaps partly for lack of the two options of the JVM, but warm nodes would pay for those all night. The sync's [reserve](../design/sync-reserve.md) showed no gain here; the stalls above came before and after it began.

### What stands in the way

1. **The cost.** Leaders of forks take 72 to 98 cores by themselves, and pay by the beat. Handovers spread them over 200 to 340 nodes, and nothing gathers them again. On a quiet machine a commit costs [a third more](performance-0.7.0.md) than in 0.4.1, before fast takeover.
2. **The strong p99.** Its median is 31 to 44 ms, so hardly any stall fits under 50.
3. **The first seconds.** A hot fork is known only once it is overloaded, and its refusals until then exceed the whole night's allowance.
4. **Deletions are commits on thousands of shards.** A sweep within 30 s needs each shard to delete its own condemned entities after one decision.
5. **The partner's cold restarts** halve its rate during the crashes.
