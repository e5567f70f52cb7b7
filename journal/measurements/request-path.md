# The rebuilt request path, and what is left

[Performance of 0.4.0](performance-0.4.0.md) has the runs. Most aims were missed. This page says what each step gained, and where the rest of the time goes. The old path is commit ef4a378d.

## Each step by itself

| Step | Gain | Kept |
| --- | --- | --- |
| [Gathering beside a blocking caller](../design/pace.md) | 385 to 186 µs on such lanes | Yes |
| [Sessions as flat frames](../design/flat-sessions.md) | 14%, timed alone only as a prototype | Yes |
| [Python on its own socket, and its bursts](../design/python-socket.md) | A paced call costs 0.4 as much, and a pipelined commit a third | Yes |
| [Requests without a fiber](../design/direct-path.md), also across a miss | 1 to 2% | No |
| [A parser by hand; replies in bursts](../design/reply-bursts.md) | 1 to 6%; 3 to 6% | Yes |
| [A beat of 8 ms](../design/pace.md) | 181 to 158 µs | Yes |
| [Flat packets, and other needless work](../design/flat-work.md) | 4 to 5% | Yes |
| [Rows in place; flat entries; less merging](../design/in-place.md) | About 1 µs each, or less | No |
| [A lane that syncs by itself](../design/pace.md#a-lane-that-syncs-by-itself) | One client gains 10 to 14%, and 16 lose up to 30% | No |
| [Nodes carry the sync, as packed records](../design/carrying.md#the-sync-after-a-night) | 1.05 to 1.6 times with large forks | Yes |

## The nodes

µs a commit and its read, on all three nodes. Each column divides a run's cost by the shares of its sampled stacks. The packed one is the manual's run of five minutes.
Those of waiting clients are runs of 12 s from an hour earlier, on a build with the [trial's clocks](../design/in-place.md).

| Stage | Packed, as planned | Packed | 128 waiting | 16 waiting |
| --- | --- | --- | --- | --- |
| Sockets and TLS, of clients and peers | 33 | 49 | 43 | 144 |
| Parsing, and the logic of sessions, commits and reads | 10 | 35 | 38 | 60 |
| Log syncs | 8 | 18 | 16 | 72 |
| Sleeping, waking, the loop | 4 | 15 | 16 | 74 |
| Look-ups | 9 | 14 | 12 | 17 |
| The store's threads | 10 | 13 | 11 | 22 |
| Applying | 4 | 12 | 16 | 22 |
| Raft | 5 | 8 | 16 | 39 |
| The compiler and the rest | 7 | 15 | 14 | 76 |
| **All** | **90** | **179** | **181** | **526** |

**A packed leader** would have to cost 114 µs, twice the skeleton's 57. It is 89 above the plan:

- 37 are in sockets, syncs and sleeping. A lane takes 48 forks, so these 64 have two leaders, each with its own ticks, entries and syncs. The skeleton has one.
  Twice the forks on a lane gained 24%, but in the real night [such lanes have to be split](../design/relief.md).
- 25 are logic. The plan had a second way that skipped the general classes. The one that was built shared their rules, and so kept their cost.
- 27 are spread over the other five rows.

**Waiting clients** share little. With 16, on forks that lie on nine lanes, nearly every commit has its own entry, packets and wake-ups. Those are 290 of the 526 µs.
In an earlier study even the skeleton made only 13,000 to 14,000 commits a second with three leaders, which is about the aim. With 128 clients, the busiest lanes work 70% of the time.
Nodes that were told of three cores, and so had two data lanes in place of three, made 41,600 to 45,900 commits a second against 41,200 to 42,200. That is far from the 60,000 asked for, and it leaves fewer lanes for the peak.

**One client** gained nothing in the only quiet pair, which ran without TLS and beside a saturated cluster on the same disk. Earlier pairs had given [1.5 times with TLS](../design/flat-sessions.md#measured) and [1.28 without](cost-elsewhere.md).
Its median commit and read take 1.2 ms together. A commit still wakes a thread six times in a row, and the two trials that removed some of those, syncing on the lane and polling, cost others too much.

**The highest rate** costs 88 µs a commit, where eight times PostgreSQL is 66. It was not profiled. Logic, look-ups, applying and the store do not shrink much with batching, and in the packed column those alone are 74.

**One fork** has a third of its lane to spare. The strong p99 binds: such a transaction takes several round trips, each of which waits for a tick or a beat.
Three earlier runs, with a shorter warm-up and busier neighbours, had strong p99s of 2,293, 45 and 65 ms. The first refused 42,634 operations, and was not traced.

## Python and sync

A pipelined commit takes the client 52 µs in place of 167. In rounds of 256 it then waits another 30 for the round's last answers, so the rate only doubles. In rounds of 10,000 it is 2.7 times the old path's.

The sync after `night.json` is as fast as it was. Its 3,000 forks are mostly small, and I take the calls for each fork to be the limit there. [Its profile](../design/carrying.md#the-sync-after-a-night) with large forks has 35% of the partner in the store, and 29% of the source in making objects of records.

## What it cost elsewhere

The two builds ran in turn once on eight quiet cores. A build from half an hour earlier also ran in turn with the old path seven times on four very busy ones; that column has medians.

| New against old | Quiet | Busy |
| --- | --- | --- |
| Rate with 50 edits a commit | 1.43 | 1.31 |
| Rate of strong transactions | 1.31 | 1.34 |
| Rate on forks 100 deep | 1.33 | 1.30 |
| Rate of `main-only.json` | 1.83 | 1.46 |
| Starting a cluster again, s | 6.7 against 6.3 | 7.8 against 8.1 |
| The gap after a kill, ms | 327; the old path's run was cut off | 362 against 370 |
| The edit p99 of the 7 s around that kill, ms | 112 | 151 against 119 |
| A first frame of 30,000 entities and their links, s | 0.15 | 0.21 against 0.20 |
| Writing a column of that frame, s | 0.25 | 0.53 against 0.50 |

Only the p99 around a kill is a tenth worse. Its runs range from 77 to 233 ms, and the old path's from 75 to 7,536, so they cannot tell.
A packed leader's median edit takes 1.5 ms longer, and a pipelined read 2.7. That is the price of [the beat and the bursts](cost-elsewhere.md#what-got-slower).

## Still untried

| Change | Estimate | Why it waits |
| --- | --- | --- |
| A second way from bytes to records and replies, with its own copy of the rules | A fifth of a packed commit | Every limit and right would be written twice |
| The steward joins half-empty leaders, by their measured load | Up to a quarter of a packed commit | A join that proves wrong costs a cold leader during the night |
| A cutter of chunks that keeps records packed | A tenth of a sync | Not reached |
