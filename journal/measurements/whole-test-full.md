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
