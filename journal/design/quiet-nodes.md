# What a node that only holds `main` costs

## The problem

Release 0.5.0 ran the whole test on 1,000 nodes. In a calm minute they used 144 cores, where 100 are allowed. The 744 nodes that only hold `main` took 59, and every other node pays the same beneath its own work.
So half of the cost is paid for each node, and not for each commit of a fork.

| Such a node, ms a second | Lanes | Compilers | Log syncs | Answering the scrapes of metrics | All else |
| --- | --- | --- | --- | --- | --- |
| 79 | 49 | 10 | 7 | 3 | 10 |

Its lanes woke 197 times a second, for 250 µs each. It serves about seven commits and seven reads a second, and five forks of `main`.

## The events

A throwaway build counted them on 12 nodes of one machine, with the same load on `main` for each node and five forks a second. These are means of eight nodes over 14 s, for the lane of the shards.
The floor is what one round of Raft with one prompt follower needs for the clients' work.

| A second | Counted | Floor | The excess |
| --- | --- | --- | --- |
| Calls: commits and prepares; decisions; reads | 9.8; 4.7; 9.7 | The same | |
| Calls for forks | 9.8 | 5 | Each fork asks twice |
| Questions of who leads | 5.4 | 0 | Beside each fork's calls. On 1,000 nodes also before nearly every commit |
| Entries with a commit or prepare | 9.7 | 9.7 | |
| Entries with only a decision, or nothing | 12.0 | 1 | Seven are for forks, and go to both followers at once |
| Packets with entries; with acknowledgements | 28; 25 | 14; 14 | Forks, and followers that were late |
| Packets of closings and rounds | 16 | 15 | |
| Packets of heartbeats | 14 | 8 | Announcing the commits of forks' entries |
| Ends of syncs that wake the lane | 20 | 10 | |
| Timers | 11 | 4 | |
| **Wake-ups; syncs** | **127; 35** | About 90; 24 | |

On one machine all nodes tick at the same moments, which saves wake-ups that separate machines have.

**The events are within 1.5 times their floor, but each is dear.** The profile is flat. On this machine Java code has 62% of the lanes' time, the kernel 18%, and native code the rest.
Of what the profiler could attribute on the shards' lane of the 1,000 nodes, waiting, receiving, sending and their TLS had 49%, and applying 11%.

## What was changed

| Change | What it saves |
| --- | --- |
| A leader's own sync wakes nobody ([short-waits.md](short-waits.md)) | One of a leader's three wake-ups for each entry, by the code |
| No question of who leads beside a bundle, whose own answer shows that | 5 calls a second on each node. The count of a fork's gateway went from 6.2 to under 0.4 |
| A lane that gathers sends a commit on one shard to a leader that has answered within a minute, not half a second | A call and a round trip for each such commit on a large cluster: 5 questions for 5 commits before, and at most 2 now, in `LeaderQuestionsTest` |
| A decision is not overdue while it waits for an entry to ride with | Fast takeover had made each one ask who leads, and set followers probing: 57 questions for 20 commits before, and under 5 now |
| A lone weak read of one entity takes its leader's ceiling for a stamp | An entry with two syncs, for each read that came over 250 ms after its shard's last entry. Eight for 16 reads before, and under four now, in `QuietShardReadsTest`. A count on nine nodes had 2.7 such entries a second on each, those of strong reads included. By estimate that is half of the weak reads of a large `main` |
| A strong read beyond the ceiling asks for its entry before it proves the lead | No processor time, but a round trip on a quiet shard |
| Editions of the catalog share the list of nodes, and each node's shards | On 1,000 nodes, 2.8% of such a node went to walking all shards whenever one changed. The thread that walked them every two seconds took 1.4%. Not timed again at that size |

A commit on several shards still asks first. If one of its shards had no majority, its prepares would hold the others' locks for 2 s.
A commit on one shard that goes to a node which has died unnoticed is settled like any lost answer. If its shard has no majority either, its outcome stays unknown where it would have been refused.
A lone read shows the same data as before, under a stamp that may be 1.5 s old. I first meant to let any replica serve it, as on a branch of one shard. But a follower trails by 250 ms, and programs are used to seeing each other's commits on `main` at once.
A decision that a frozen leader has swallowed is sent again after 300 ms, and not after about 50.

## What was tried on the cost of an event

Nodes of one cluster of 16 got different options, so that they met the same noise. Figures are µs for a wake-up of the shards' lane, as the range or the median of up to four nodes.

| In the second minute, on a busy machine | µs | Compilers, ms a second | Their core-seconds so far |
| --- | --- | --- | --- |
| As it is | 640 to 910 | 39 | 13 |
| No C2 | 710 to 940 | 5 | 3.6 |
| C1 without its profiling | 740 to 890 | 32 | 12 |
| Thresholds at a tenth | 470 to 500 | 43 | 22 |
| `MADV_COLLAPSE` on all dense mappings, which doubled the memory in huge pages | No change against the other nodes | | |

I had blamed the profiling tier's counters, and then the page tables. Neither matters. What helps is C2's inlining, which makes the code small, and a method that runs ten times a second does not get it for minutes.

| Periods of 35 s from a cold start, on a quieter machine | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| As it is: µs a wake-up | 501 | 436 | 388 | 363 | 326 | 322 |
| Compilers, ms a second | 47 | 30 | 20 | 17 | 13 | 9 |
| `CompileThresholdScaling=0.1`: µs a wake-up | 321 | 290 | 271 | 267 | 250 | 248 |
| Compilers | 85 | 52 | 31 | 22 | 23 | 13 |

At 155 wake-ups a second the two sums are equal over those 210 s, and the first half minute, which decides the tail, is worse. Two milder settings gave the same. So the thresholds stay. Compiling pays only if it is done before the night.

A sync of 4 KiB costs this machine 370 µs and three waits, for the data, the inode and the flush. `O_DSYNC` changed neither.

## Not built

Gains are estimates, as shares of such a node.

| Idea | Gain | Why not |
| --- | --- | --- |
| One node of a copyset leads all its shards of `main` | A quarter of the wake-ups, and less compiling | It goes against the balance of leaders, and against placing them by their machines' noise |
| The third replica's acknowledgement rides with its heartbeat | 6% | Its leader would take it for lagging, and a handover would wait for it |
| A follower's sync thread sends the acknowledgement | 2.5%, and a tenth of a busy follower | Two threads would write one TLS connection |
| A round for a fork stands for the next heartbeat | Under 2% | In three periods of four some shard has a commit to announce, so the packet goes anyway |
| Timers that wait for another wake-up; relays that hold a poll | 1% each | |
| A pipelining client sends at most every 4 ms to a lane with the long beat | 8% of the cluster's packets, by a model of the night's skew | It needs a new field in the replies, and does nothing for callers that block |
| A lock wait does not end a lane's gathering | Nothing | Built, and the simulation counted the same entries. A reader waits like that only for strong writers |

## What stands in the way

A node that is woken 150 times a second, each time with cold caches and code that C2 has not seen, costs 35 to 50 ms a second. A thousand of them use up half of the test's limit.
Halving that takes compiled code that nodes share or make before the night, or a `main` whose commits reach fewer nodes.
