# Making the night fast

> Replaced. This profiles SOFAJRaft, which [a consensus of our own](../design/consensus.md) has replaced. Its proposals are built: see that entry, [packing.md](../design/packing.md) and [row-cache.md](../design/row-cache.md).

**Problem.** PostgreSQL runs the mix at 15,500 commits/s and 1,630 per core-second. The night should
reach four times that within its p99 limits. It reaches 2.5 to 3.2 times: see [what limits each miss](#what-limits-each-miss).

The sections before that one are about the first round. Every figure in them is from one run, with 3 nodes on 12 virtual cores. They ran on
shared AMD EPYC machines, mostly two at a time, and like runs differed by 10% in CPU and by a factor of
two in p99. PostgreSQL's figures are from another machine, so no ratio here is exact. Profiles are from
an overloaded machine, and good only for shares. Latencies are p99 in ms of weak edit / weak read / strong.

## First findings (noisy runs on 6 cores)

- In a microbenchmark of this key pattern RocksDB took 7 µs to write a commit, 10 µs to check that an
  entity exists and 22-26 µs to read one. Hence the leader's row cache, `Heads`.
- Saturated, nodes made 5,000-8,400 commits per core-second. The runs on 12 cores below reached only
  2,800-4,300, and the gap was not explained. The tail, not the CPU, set the rate.
- A put took 3 µs with 128 MB memtables, and half that with 16 MB, but as much more in the background.
- Young pauses took 15-60 ms every 0.4 s, and the optimizing compiler 15% of the first 40 s.

## The profile is flat

| Share of the nodes' CPU | Where |
| --- | --- |
| 52-55% | Lanes: sessions 17, applying 12 (memtable inserts 8), reads that reach the store 8-10 |
| 11-18% | Raft's threads and the peers' sockets |
| 8-15% | Flushes and compaction |
| 7-9% | Workers, mostly the collector's scan |
| 4-7% | gRPC's threads |
| 5% | G1 |

Across these, system calls are 12-19%, mostly wake-ups. Much of the cost does not fall with the load:
19,600 commits/s took 8.0 cores, and 43,000 took 10.1.

## The JVM's collector

| Load | Option | Commits/s | Per core-second | p99 | Pauses, median / max ms | RSS, GB |
| --- | --- | --- | --- | --- | --- | --- |
| 1,024 clients | G1 | 27,000 | 3,160 | 77 / 47 / 164 | 21 / 40 | 5.8 |
| | G1, huge pages, 3 GB young | 27,100 | 3,270 | 97 / 54 / 188 | 110 / 139 | 5.9 |
| | ZGC | 27,900 | 3,060 | 106 / 63 / 239 | 2 / 10 | 8.9 |
| | Generational Shenandoah | 26,300 | 2,800 | 96 / 67 / 194 | 5 / 5 | 9.5 |
| 28,000/s | ZGC, 4 ms beat, 2 streams | | 2,870 | 44 / 29 / 81 | 2 / 4 | 5.0 |
| | G1, huge pages, tenuring 1, 4 ms beat | | 3,030 | 39 / 28 / 66 | 17 / 55 | 5.1 |
| 32,000/s | G1, tenuring 0, 8 threads | | 3,440 | 62 / 48 / 115 | 13 / 29 | 5.9 |
| | Parallel, with RocksDB's unordered writes | | 3,520 | 80 / 63 / 157 | 16 / 28 | 2.7 |

The guess was that ZGC would remove the tail. It removed the pauses and left the tail, which is mostly
queueing for cores and lanes. G1 stays, with huge pages, early promotion and up to 8 threads a pause.

## Other changes

| Change | Evidence | Kept |
| --- | --- | --- |
| Entries on a beat set by the rate, and sessions off the leading lane | The rule by entry size came on only in overload, and one lane led all of a node's shards. At 28,000/s: 59 / 44 / 112 with both, 81 / 53 / 160 with no linger and sessions anywhere | Yes |
| A beat of 8 ms | 71 / 48 / 137, and no CPU saved | No |
| 2 streams to a node instead of 4 | 44 / 29 / 81 against 63 / 48 / 114 (that run also had 32 MB memtables) | Yes |
| 32 MB memtables | 2,830 per core-second against 2,870 | No |
| The inherited cache sized at once, its pages serialized | Timing each lane task showed stalls of up to 190 ms of CPU while its table grew. The next longest were under 20 ms | Yes |
| Compacting at 8 level-0 files instead of 4 | Reasoned, not measured alone. Compaction was still 14% while one ran | Yes |
| Busy lanes nap for 0.4 ms instead of being woken, and sessions batch sooner | 3,570 per core-second against 3,130, but both runs were overloaded on a disturbed host. It would slow blocking clients | No; worth another try |

## After the first round

All the kept changes together, beside the commit before them, at 26,000 commits/s:

| | Per core-second | p99 | Pauses: count, median, max | Busiest node to median |
| --- | --- | --- | --- | --- |
| Before | 2,910 | 58 / 41 / 94 | 89, 22, 49 | 1.13 |
| After | 2,830 | 56 / 45 / 93 | 50, 17, 33 | 1.02 |

So pauses are fewer and shorter, but **the night's rate and cost did not measurably change**. `mix.json`
went from 18,000 to 23,100 commits/s with 128 clients, and from 4,000 to 4,500 with 16, though
those pairs did not run side by side.

A default night without sync took 255 s and ended at 19,600 commits/s (15 / 8 / 24; 2,450 per
core-second; 6.2 GB), after 24,500 had missed with a strong p99 of 63 ms. A near miss now steps down by
10% instead of 20%. Offered 65,000 commits/s, the earlier code committed 41,000, about its peak, but fell
to 31,000 in the last 5 s.

The search also spoiled its own result. It deleted each attempt's 3,000 forks, and by our reading of the code
freeing them then rewrote the store during the next attempt. With a pause between attempts, the default night on the
Xeon machine ended at 12,320 commits/s instead of 7,830 (one run each, with different work on the other cores).

## What limited it then

- **Strong p99 binds first.** A strong transaction takes two log rounds, and from about 25,000 commits/s
  over 1% are retried, so the p99 is that of a retry.
- **A lone commit takes 2.5 ms**, and with 16 clients costs 1.3 ms of CPU. It passes through about a dozen
  threads, and waking one is dear on a virtual machine. Running Raft on the lanes would remove most of them, but the library does not allow it.
- **Reads grow dearer** as hot entities gain links: 36 links a read over a run at 45,000 commits/s, whose
  p99 held at 50 / 38 / 107 for 10 s and then collapsed.

## What limits each miss

The second round is in [lanes-and-pages.md](../design/lanes-and-pages.md), [store.md](../design/store.md), [entry-cost.md](../design/entry-cost.md) and
[contention.md](../design/contention.md). It left this profile of the night at 100,000 commits/s, on 9.1 of 12 cores of the faster machine.

| Share of the nodes' CPU | Where |
| --- | --- |
| 48% | Lanes: sessions 29, applying 7, reads for other lanes 4, replies 2 |
| 18% | The Raft library's three threads a group, with the log's writes and syncs (11), and the peers' sockets (7) |
| 15% | RocksDB's inserts 6, flushes 3 and compaction 7 |
| 8% | gRPC's threads |
| 6% | Workers: collection and pruning |
| 5% | The JIT compiler and G1 |

No method on the lanes has more than 1.5%. Allocation is as flat: about 18 KB for each operation, with no site above 7%.

| Work | Aim | Reached | What limits it |
| --- | --- | --- | --- |
| The night | 4x | 2.5 to 3.2x | The tail, with a quarter of the cores idle. A strong transaction takes two log rounds, and so meets G1's pauses (10 to 20 ms every 2 s on each node) twice. The hottest fork's lane does 1.7 times the typical one's work, a fifth of it on long lists of links, and saturates first. A contended host takes a third to a half off the rate, since any stall of any of three nodes is in the p99 |
| 16 clients | 1x | 0.8x | An edit takes 1.7 ms against 1.5, a read 0.36 against 0.24, and a strong transaction twice PostgreSQL's one call. Nearly every commit has a log entry to itself, and the library's threads take 27% of the CPU ([entry-cost.md](../design/entry-cost.md)) |
| 128 clients | 2x | 1.6 to 1.8x | The same: nine cores go to entries of a few commands each. A longer beat makes waiting clients wait |
| `main-only.json` | 2x | About 1x | Its hottest entity gets 7% of all work, and its strong transactions take turns ([contention.md](../design/contention.md)). It was 0.1x while each read fetched all of that entity's links ([long-entities.md](../design/long-entities.md)) and a turn took five log rounds. With `entity_zipf` 0.8, `main` makes 30,000 to 37,000 commits/s ([layer-placement.md](../design/layer-placement.md)) |
| Sync, import | 300,000/s | 91,000 to 413,000 | Reading back and seeks in the parent ([sync.md](../design/sync.md)); two records a link on three replicas, and a cold JIT ([import.md](../design/import.md)) |
| Thirty minutes | Flat | The p99 rises 2.5 times | The forks' rows outgrow a sixth of the heap. From minutes 5 to 10 to minutes 20 to 25, seeks grew from 4.7% to 11.5% of the CPU, nearly all to load a dropped row, and compaction from 8% to 13% |

Lower priorities for compaction and the compiler (`SCHED_IDLE`, and nice 19) were tried once each at 110,000 commits/s. Both
collapsed like the run without them, when the hottest lane filled after a minute.

What I would try next: move the other forks off a lane that has a hot one; prove the lead by a heartbeat instead of a log entry,
which takes a sync and a beat off each strong transaction; and keep rows outside the heap, where they would cost no pauses and could
share the store's memory.
