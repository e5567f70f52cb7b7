# The night across machines, with budgets for peers

## The questions

On 600 nodes, release 0.3.2 committed 180,000 of 205,200 a second, and three machines collapsed. Nodes now
have a budget for each peer, copysets are spread over hosts, and sessions are flat frames.

1. Does the full night now hold on 600 nodes, and if not, what gives way first? One machine cannot show
   it: the limit was each machine's packets, and the number of peers.
2. What does a commit cost there, against 60 nodes on like machines? The small run also rehearses the scripts.

## The first runs

The build was 79f42efa, which lacks the cheap point reads. Each machine had 4 virtual cores and five nodes with heaps of 1.2 GB, and a third as
many machines made the load. Content had 300 bytes, the load was ramped over 90 s, and clients used TLS. Each column is one run.

| | 60 nodes, 90 s measured | 600 nodes, 120 s measured |
| --- | --- | --- |
| Commits a second | 20,509 of 20,520 | **182,382 of 205,200** |
| Refused | 3,641, all in one stall of 10 s | 5.4 million |
| p99 of edits, reads and strong transactions, ms | 80, 44, 140 | 3,637, 2,736, 7,340 |
| µs a commit | 557 | About 960, from the processes' counters |
| The nodes' connected sockets | 12,000 | 630,000 |
| TCP segments a second of the median machine; of the busiest | 56,000; 96,000 | 84,000; 184,000 |
| Checks | Passed | Given up after 100 s, to free the machines |

Segments are in and out together. They appear to include those of the machines' tunnels: on 60 nodes they are about three times the 5.5 packets that the nodes counted for a commit.

**The night still does not hold, and its rate is what it was.** The kind of failure has changed. In one look at `status`, no shard lacked a leader
and one lagged, against 19 and 264 before. The overloaded machines were other ones from minute to minute, where three used to stay down.

- **Placement thrashed.** In five minutes it began 263 copies for overload, 298 to keep shards in one copyset and 43 to even the copysets, and moved 332 leaders. In the end 123 nodes served sessions.
- **Half of the segments between peers were bare acknowledgements**, since most pairs speak seldom.
- **The control lanes took 97 µs a commit**, against 26 on 60 nodes. Of that, 54 were `Hosting.reconcile`, which every node runs for every change of any shard.
  It looked up each member's node before asking whether the member was its own, for 29 µs. It now asks first.
- The JIT compiler still took 112 µs, after three minutes of load.

Budgets for peers contain the trouble, but add no capacity. I had hoped that they would be enough, with a quarter of the cores idle. The two runs took 145 core-hours.

## The next question

With point reads and the image, do the packets fall far enough for 600 nodes to hold? If not, does the night hold there without its walks?
The image has not yet been built for more than 200,000 entities, and a walk's cost depends on the number of nodes.

## With the image, and placement that holds still

A run with the image but the same placement began 243 copies in its first two minutes. I ended it there, since d370b2e5 had just stopped starved machines from copying.
That commit then ran on the same machines, from empty folders, for 90 s after 180 s of warm-up. It is one run, on other machines than the first.

| 600 nodes | 0.3.2, on yet other machines | 79f42efa | d370b2e5 |
| --- | --- | --- | --- |
| Commits a second | 179,800 | 182,382 | **204,567** |
| Refused a second | 50,000 | 45,000 | 1,476, or 0.36% |
| Median of edits, reads and strong transactions, ms | 121, 49, 233 | | 24, 10, 44 |
| Their p99, ms | 3,178, 2,130, 11,796 | 3,637, 2,736, 7,340 | 336, 212, 6,128 |
| Median walk; p99 | 9.5 s; 38 s | | 220 ms; 2.6 s |
| µs a commit | 1,000 | About 960 | **604** |
| Remote reads; packets for a commit | 2.4; 12 | | 1.18; 6.5 |
| Copies that placement began | | 608 | 49 |

All 525,347 edits that were read back, 1.6 million amounts and the count of 20 million edits were right. **The run still failed its checks, because no collection pass ended in the 90 s.**
The image, point reads and placement changed together, so the run does not say what each gained. Point reads are also counted a little differently.

What is left, as far as this run shows it:

- The strong p99 stayed near 6 s even in the calmest periods, and the refusal that the benchmark quoted was of a queue for one entity. So `main`'s hot entity probably still sets it.
- The edit p99 was 128 to 264 ms in 13 of 18 periods of 5 s, and 0.7 to 1.1 s in the others. The busiest machine had twice the median's segments, and 45 shards were split.
- There were still 540,000 sockets.

I did not run the night without walks, and waited for the checks instead. These two runs took 193 core-hours.

## On one machine, nothing measurable

The night on 18 nodes of a quiet machine, in turn, with fresh seeds, for 30 s after 55 s of warm-up. Only the newer build's clients use TLS. Every run met its limits and passed its checks.

| For a commit | 0.3.2 | 4769479f |
| --- | --- | --- |
| µs | 651; 611; 593 | 636; 603; 561 |
| Remote reads | 1.20; 1.17; 1.19 | 0.96; 0.97; 0.97 |
| Bytes to disk | 3,890; 3,835; 3,828 | 4,962; 4,270; 3,847 |

The medians differ by 1%, which is within the scatter. So the gain on 600 nodes is probably the growth with size that has gone, and the basic cost is what it was.
So short a run includes much compiling, which may hide a gain.

## Faults of whole machines

What do a machine's power cut, a slow disk and a partition do to the night, and to the benchmark's own checks? One machine can neither drop a host's unsynced writes nor slow one host's disk.
A tenth of the whole test answers that: 96 nodes on 12 machines.

61657964 was offered 19,500 commits a second there from the first second, with `main` on 393 shards and `torture` beside it. **It was overloaded before any fault came**, at 1,393 µs a commit, so the run says little about the faults.
It committed 16,800 a second with an edit p99 of 3.8 s, and refused until 45 s after the heal. Three of the twelve machines were struck at once, and one branch waited for 46 s. Nodes with little to do cost a fifth of a core each, and the [compilers](../design/compiler.md#thin-nodes) most of all.

The run also showed two faults of the tools. The benchmark's checks failed on `main`, which had more links and entities than it had added, and a digest that differed from its mirror's.
`torture` was still writing there, which would explain all three, though I did not match them record by record. The benchmark now counts only its own. And `torture` did not end, most likely since it restores all of `main` on one local node. It now leaves that out on a large cluster.

## With entities in the image

Misses now go to few holders, and the hot entity and the collector have changed. Do the sockets and the cost fall, does a pass end, and what sets the p99 now? Those all depend on the number of nodes. 60 nodes come first, to find plain faults cheaply.

Each column is one run, on other machines. The load was ramped over 90 s, and measured after 180.

| | 60 nodes, 635cce7e, 90 s | 600 nodes, f5a32ea9, 300 s | 600 nodes, 73555714, 300 s |
| --- | --- | --- | --- |
| Commits a second | 20,535 | 204,921 | 204,975 |
| Refused | None | 0.17% | 0.13% |
| µs a commit | 458 | About 433, from the processes' counters | 424 |
| Median of edits, reads and strong transactions, ms | 13, 9.4, 25 | | 16, 10, 29 |
| Their p99 | 40, 35, 71 | 147, 109, 532 | 112, 74, 461 |
| Median walk; p99 | 36; 165 | | 103; 733 |
| Remote reads; packets | 0.46; 3.8 | | 0.59; 4.2 |
| The longest pass, s | 10 | 25 | 24 |
| Checks | Passed | Unknown | Passed |

I gave the second run's machines back while its checks were still counting, by a mistake in my script, and so lost its result. The benchmark now says the cost before it checks.

**The cost no longer grows with the cluster**, as far as runs on different machines can show. In the last run's profile, session, commit and read logic had 83 µs, peers' sockets 78, sleeping and waking 46, and syncs, served calls, applying and Raft about 30 each.
The collector had 25 in that window and 1 in the run before, the control lanes 21, and the compilers 10. Nothing is large any more. The sockets stayed near half a million, since the load and the collector open them, but few carry much.

**The limits are still missed.** In no period of 5 s was the edit p99 under 51 ms, or the strong one under 109. Three causes are in sight, and the runs do not tell their shares apart:

- 67 of the 120 machines lost over a quarter of their processor time to their hosts at some point, in 4.6% of all periods. That is more than a p99 leaves. Nodes now give up their leaderships then, which made 673 handovers and 558 marks: they flap.
- The nodes that refused most were among those with the most requests. Splitting the hottest forks did not end that, though splits fell from 24 to 11.
- `main`'s hottest entity is full at a round trip of about 12 ms between all parties.

The last run took 249 s to load, against 103. It had half as many generators, and 599 of its nodes [ran the scratch cluster](../design/cold-successors.md) by mistake. So its nodes were warmer than they will be again, which may flatter its cost and its p99.

## The whole test's size

What gives way on 1,000 nodes with `main` on 4,096 shards, with the full load from the first second and faults of whole machines, and can a partner take the sync? The tenth above could not show what grows with the number of shards and peers.

**The load gave way, so the night was never reached.** On 125 machines of 5 cores, 73555714 had stored 4.5 GB of an estimated 21 after 205 s, and only 0.7 in the last minute. I ended the run there, at about 125 core-hours.
Each of the loader's commits has 16,000 edits and so prepares on nearly all 4,096 shards, with a few records for each. The shards logged 83,000 to 92,000 commits a second, and in one look most had a commit that was undecided for over 5 s.
While the cluster was being founded, 995 nodes ran the scratch cluster, and 438 stopped answering for some seconds.

## Thin nodes from a cold start

The whole test gives each node three fifths of the night's load, and no ramp. How long do cold nodes take to recover from that, and what do they cost then? The tenth above had faults before it could tell. 96 such nodes need 60 cores of their own.

## A tenth of the whole test

What gives way when full-size content, the full rate from the first second, the faults of whole machines and the sync through crashes come together? No run has had them all.
One machine cannot give 100 nodes the cores for 20,520 commits a second, drop a host's unsynced writes, or slow one host's disk. The run also rehearses every step for 1,000 nodes.
[The tenth](whole-test-tenth.md) has the answer.
