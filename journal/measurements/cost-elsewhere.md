# What the night's gains in 0.4.0 cost elsewhere

## The question

No gain may make other work a tenth slower without a reason. [One run on an overbooked host](../design/reply-bursts.md#a-run-beside-the-skeleton-and-postgresql) had given
16 waiting clients half of PostgreSQL's rate, where 0.3.0 had matched it. And [a load on 600 nodes](night-across-machines.md) had taken 249 s in place of 103.

So c1eefb23 and release 0.3.2 ran in turn on a quiet machine, three times each. [All runs](#the-runs) are at the end.
Each build used its own generator. The host held up the first round of 0.3.2 a little: its processors waited for 10 s in all, against 1 or 2 in the others.

## What did not get slower

Ratios are of the medians, new to old.

| Case | Rate | Processor time a commit |
| --- | --- | --- |
| The night on 18 nodes | Fixed | 0.70 |
| One waiting client | 1.28 | 0.77 |
| 16 | 1.03 | 0.81 |
| 128 | 1.30 | 0.78 |
| 16, with 50 edits a commit | 1.26 | 0.76 |
| 64, all on `main` | 1.01 | 0.89 |

The gap after a kill is 350 ms in both. Loading 360,000 entities on 18 nodes takes 11 s against 12, which says nothing about a cause that needs hundreds of nodes.
The fear for waiting clients was unfounded. One client's 860 commits a second, from an earlier run of 0.3.2, was no yardstick either: that release makes 500 here.

## What got slower

| Figure, in ms | 0.3.2 | 0.4.0 | Cause |
| --- | --- | --- | --- |
| A pipelined read in the night, median and p99 | 3.4, 9.5 | 5.6, 13 | [Reply bursts](../design/reply-bursts.md), and a beat of 8 ms in place of 4 |
| Its median on three nodes, at 3,000 commits a second | 1.7 | 4.1 | The same |
| A pipelined edit's median there | 6.9 | 8.8 | The beat |
| A single fork on three idle nodes, median of 18 runs of 20 forks | 15 (10 to 18) | 19 (15 to 26) | Not found. In the night it is 30 in both |
| A read's p99 with 16 waiting clients | 7.3, 1.6, 1.4 | 2.3, 2.1, 1.7 | Not found |
| The strong p99 in 15 s with a kill | 31, 34, 109 | 68, 88, 36 | It rests on about ten transactions, so these runs cannot tell |

The first three causes are from reading the code and from the trial of reply bursts, and were not switched off in these runs. That trial put the bursts at 3 to 6% of a packed leader's cost, and
a longer tick and beat at 9 to 13%. They stay, since the night's p99s are within half of their limit.

A fork's two rounds to `main`'s shards now go as one bundle to each node, which adds hops between lanes. That may be its 4 ms, all the more since those 20 forks run code that is not yet compiled.
This is a guess. The test would be `probe forks` with and without bundles in `Barriers`.

On `main` alone, 0.2 to 0.3% of strong attempts are now retried, against 0.03 to 0.06%. Their p99 still fell from 50 ms to 29.

## What is left to measure

Forks 100 deep ran last in each round, and the round's time limit ended them in both builds. So the two ran once more, at the same time on four very busy cores:
`mix.json` with 20,000 entities, three chains of 100 forks and 500 commits a second, for 20 s after 40. A commit cost 2,270 µs in f874979c and 2,490 in 0.3.2, and making the chains took 12.4 s and 10.5.
Both passed their checks. That rules out only a large loss.

PostgreSQL, `packed.json`, restarts, frames, imports and sync were not run. [Later runs](request-path.md) cover all but imports.

## The runs

Clients used no TLS. Latencies are in ms for weak edits, weak reads and strong transactions.

The night on 18 nodes and 21 cores, for 25 s after 50:

| Release | µs a commit | Median | p99 | Worst run's p99 | Upstream walk, median and p99 | Loading, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 454, 454, 457 | 8.8, 5.6, 13 | 18, 13, 25 | 18, 13, 25 | 15, 40 | 10.6, 11.2, 11.3 |
| 0.3.2 | 652, 657, 650 | 9.6, 3.4, 16 | 19, 9.5, 27 | 19, 10, 27 | 45, 446 | 16.6, 11.6, 12.2 |

`mix.json` on three nodes and nine cores, or six for one client:

| Clients | Release | Commits a second | µs a commit | Median | p99 |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.4.0 | 629; 647; 645 | 1,247; 1,220; 1,227 | 1.1, 0.21, 2.3 | 4.5, 0.9, 7.0 |
| | 0.3.2 | 474; 516; 504 | 1,745; 1,592; 1,597 | 1.4, 0.29, 2.4 | 5.8, 1.3, 7.6 |
| 16 | 0.4.0 | 7,703; 7,783; 8,664 | 533; 496; 458 | 1.4, 0.26, 2.4 | 6.0, 2.1, 7.7 |
| | 0.3.2 | 5,267; 7,528; 8,088 | 890; 608; 611 | 1.5, 0.24, 2.3 | 6.0, 1.6, 8.1 |
| 128 | 0.4.0 | 30,424; 29,495; 32,102 | 202; 189; 181 | 2.7, 0.72, 4.5 | 9.4, 4.9, 13 |
| | 0.3.2 | 22,158; 23,405; 26,697 | 282; 241; 227 | 2.9, 0.81, 4.8 | 11, 8.7, 18 |
| 16, with 50 edits a commit | 0.4.0 | 2,614; 2,338; 2,718 | 2,809; 3,257; 2,725 | 4.6, 0.65, 6.7 | 13, 4.8, 17 |
| | 0.3.2 | 2,054; 2,278; 2,075 | 3,690; 3,322; 3,704 | 5.6, 0.91, 7.6 | 15, 5.9, 20 |

`main-only.json` with 64 waiting clients:

| Release | Commits a second | µs a commit | Median | p99 |
| --- | --- | --- | --- | --- |
| 0.4.0 | 14,935; 14,332; 13,438 | 448; 454; 527 | 2.7, 0.84, 7.0 | 11, 5.2, 29 |
| 0.3.2 | 13,466; 14,324; 14,188 | 514; 484; 508 | 2.7, 0.79, 8.3 | 11, 4.7, 50 |

The busiest of three nodes is killed at 3,000 commits a second:

| Release | Longest gap in a branch's commits, ms | Median | p99 | Worst run's p99 |
| --- | --- | --- | --- | --- |
| 0.4.0 | 342, 378, 347 | 8.8, 4.1, 11 | 31, 12, 68 | 31, 12, 88 |
| 0.3.2 | 350, 351, 349 | 6.9, 1.7, 10 | 34, 12, 34 | 89, 43, 109 |
