# A test rig that does not set the result

## The problem

In [the second run on 1,000 nodes](../measurements/whole-test-full.md#the-generators-now-set-the-p99) the generators' machines were 75 to 90% busy, and the verdict's p99 was their own bound on starting late.
The run also took 950 s, of which the night had 360. No change here may make the workload or the verdict easier.

## Why the generators were full

**Wrong guess: the forks were dealt unevenly.** They were, but the machines' counters show that it hardly mattered:

| A generator's commits a second | 3,009 | 4,118 | 7,597 | 11,267 | 19,376 |
| --- | --- | --- | --- | --- | --- |
| Busy cores of 4 | 2.8 | 2.8 | 3.3 | 3.3 | 3.2 |
| Thousands of packets a second, out and in | 14.6 | 18.4 | 26.8 | 29.9 | 32.9 |

Each had 94 clients with two I/O threads, and it paid for their wake-ups and timers. That is mended [in the client](client-cost.md#many-clients-and-their-timers).

**The deal** now goes by cost, dearest client first. A client costs its operations, and twice that for each message. The driver starts operations once a millisecond, so a hot fork sends at most 1,000 messages a second.
Dealing by commits alone would have given the four hottest forks seven of 64 generators, although they are the cheapest to drive. The weights are reasoned from the table, and were not fitted.
A client that costs more than an even share is split, which at full size begins near 50 generators. Its pieces are further connections for the leader, and share the fork's bound on added links.
Each generator offers `main` as much as its clients did before. `DealTest` shows that the shares add up to those of one generator. A generator no longer draws the whole cluster's 405,000 operations a second to keep its own.

## Cold generators

In the first 10 s all their machines were full, and two thirds of the run's refusals fell in the first 40.

| Warm them on | Verdict |
| --- | --- |
| Other forks of the tested cluster | It warms the nodes, and makes the cluster busy, which ends `branch prepare` |
| The partner | It warms the partner before the sync |
| A stub in the process | It needs a second server that satisfies the benchmark's checks, and would miss the client's paths for partners and stalls |
| **Three local nodes of the generator's own** | Chosen. They start during the load, and serve 3,000 operations a second while the generator would wait for `branch prepare` |

The rehearsal takes new clients and forks every 4 s, so that connecting is compiled too. The night's own clients still connect in its first second. Its gain has not been measured by itself.

## The phases

| Change | Time at stake in the second run |
| --- | --- |
| Eight generators share a pool of the load's ranges, and draw turns from a counter on the run's notes. The batch's forks are drawn alike | 27 s from the median generator to the last |
| Three commits of entities under way for every four nodes, where it was one | The hosts were 58% idle |
| The first mirror runs beside the load | 13 s |
| Clients are made before the load | About 4 s |
| The batch is written while the edits are counted | 26 s |

One pool for all would need every generator to hold all 120 million links. The checks do not run beside the timed sync, which they would disturb.
The figures of the night and its passes are saved as it ends. Without a warm-up, the first scrape of the nodes now comes before the night: it used to take its first 3 s, which went uncounted.
That scrape also stands in when a later one is slow, which could make `packets_per_commit` 0.

## Torture and the worker

`torture`'s merges of `main` into a fork took 2.5 to 5 minutes for under 25,000 changes. That was [the product's fault](../bugs/merge/wide-source-is-read-shard-by-shard.md).
On a shared cluster a study now also ends at a merge 15 s after the run's time. All its earlier steps are judged, and the command says how many were left.

The script waited 60 s for a mark, while one pass swept for 256 s. It now waits from the 20th second to the end of the night. An earlier kill would have the verdict excuse the cold start.
A sweep that lasts the whole night still leaves no mark to strike.

## In a tenth across machines

With all of this, four generators took 167 µs a commit against 252 in the full run, and used about half of their machines from the first second. One operation in 10,000 was refused in that second, and none in the next nine.
The worker died in a mark, and `torture` judged 26 s after its time. Five of its studies were left at a merge, and the one merge of `main` that ended took a minute, which the partition overlapped.
