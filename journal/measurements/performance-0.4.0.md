# Performance of 0.4.0

> This was the manual's page at 0.4.0. [Performance](../../docs/reference/performance.md) has today's figures.

This page has the figures from one machine, and [Scale](../../docs/reference/scale.md) those from many. [Benchmark](../../docs/reference/benchmark.md) explains the
load generator and the fields of its results. Earlier releases' figures are in the [journal](../README.md#measurements).

**Most of the aims for three nodes are missed.**

| Work | Aim | Measured | Met |
| --- | --- | --- | --- |
| [A packed leader's](#a-packed-leader) cost, against a skeleton | 2 times | 3.1 | No |
| The same with blocking callers, against without | 1.2 times | 1.02 | Yes |
| [One fork](#one-busy-fork) on one lane, within the limits | 12,000 commits a second | In two runs of three | Not reliably |
| [The highest rate](#the-highest-rate), and commits per core-second, against PostgreSQL | 8 times | 4.7 and 6.0 | No |
| 16 and 128 [waiting clients](#waiting-clients), against PostgreSQL | 1.6 and 3.5 times | 1.3 and 2.2 | No |
| One waiting client, against the old path | 1.4 times | 1.0 | No |
| A [Python](#python) call's cost at the night's pace, against the old path | 0.45 | 0.41 | Yes |
| Python's pipelined commits, against the old path | 3 times | 2.1 to 2.8 | No |
| [Sync](#long-jobs) after the night, against the old path | 2.5 times | 1.0 | No |

The journal [accounts for the distance](request-path.md) stage by stage.

## Method

| Name in the tables | What it is |
| --- | --- |
| 0.4.0 | Commit 00648719 |
| Old path | Commit ef4a378d, from before the request path was rebuilt |
| First build | Commit f55004b, the first that ran the whole night. It ran once |
| PostgreSQL | Version 18, with a primary, two standbys and quorum commit. It makes the edits and reads of `mix.json` on an overlay schema, without collection or sync |
| Skeleton | Three Java processes that only encrypt, log, replicate and store. They have no elections, strong transactions or cleaning, and their compilers are not counted |

The drivers of the last two are not in this repository. All ran within 35 minutes on one virtual machine of 32 AMD EPYC cores.

- Three nodes share 12 cores, and the generator has four more, unless a command says otherwise. Adjust the lists of cores to your machine.
- Two to four cases ran side by side, on one disk. The host was overbooked during the runs marked †, so the table above leaves those out, except for the old path's sync.
- Every commit is synced on a majority of three replicas. Nodes use TLS, and so do clients, except beside PostgreSQL, which ran without.
- Each run had a fresh seed (`--set seed=N`) and passed the benchmark's [checks](../../docs/reference/benchmark.md#checks). Nothing was refused.
- The *limits* are a p99 of 50 ms for weak edits, weak reads and strong transactions. Latencies are given in ms in that order, and count from when an operation was due.
- Cost is the processor time of the node processes, with their JIT compilers and background jobs. Only the packed leader was measured for five minutes. The shorter runs include more compiling, and less of the store's upkeep.
- Figures that are divided by semicolons are from separate runs. Virtual machines drift in speed, so compare two builds by running them in turn.

## The night

*The night* is the job that Branchgraph is built for. On 600 nodes, 3,000 scenarios are forked from `main` and make 200,000 weak edits
and 5,000 strong transactions a second, while collection runs. Their changes are then synced to a partner cluster.
That is 342 commits a second and five forks for each node, so a smaller cluster is measured at that share.

```sh
./branchgraph bench workloads/real-night.json --nodes 18 --server-cores 0-20 --client-cores 21-23 \
    --set commits_per_second=6156 --set branches.count=90 --set separate_clients=90 --set graph.entities=360000 \
    --set warmup_seconds=55 --set seconds=30
```

| µs a commit | Aim | Median | p99 | Worst run's p99 |
| --- | --- | --- | --- | --- |
| 420; 443; 509 | 240, missed | 8.8, 5.7, 13 | 19, 14, 25 | 20, 14, 27 |

The benchmark's graph is far smaller than the night's 4 billion entities, and would fit in every node's cache. `real-night.json`
therefore holds the caches to 1% of `main`. The other files do not, so their reads are cheaper than a large graph's.

### A packed leader

64 forks make 5,000 commits a second, each from a client of its own. Each row of Branchgraph is one run, and the first two shared their cores.

```sh
./branchgraph bench workloads/packed.json --server-cores 0-11 --client-cores 12-15 \
    --set ramp_seconds=20 --set warmup_seconds=100 --set seconds=300
```

| | µs a commit | Median | p99 |
| --- | --- | --- | --- |
| 0.4.0 | 179 | 8.2, 5.3, 12 | 16, 12, 21 |
| With `blocking=true` | 182 | 8.3, 2.4, 12 | 16, 5, 22 |
| Old path | 239 | 6.7, 2.6, 11 | 23, 11, 31 |
| Skeleton, in six short periods | 53 to 61 | | |

Those figures are with a log entry every 8 ms, which pipelined callers get. Callers that block get one every 4 ms. A pipelined trial of that, with 50,000 entities, had medians of 5.0, 2.1 and 8.2 ms, and its lanes and syncs cost 38% more. At 50,000 commits a second they cost 5% more.

### One busy fork

```sh
./branchgraph bench workloads/real-night.json --server-cores 0-11 --client-cores 12-15 --set commits_per_second=12000 \
    --set branches.count=1 --set separate_clients=1 --set branches.main_share=0 --set branches.churn_per_second=0 --set gc=false \
    --set graph.entities=200000 --set graph.content_bytes=300 --set ramp_seconds=25 --set warmup_seconds=40 --set seconds=15
```

The fork makes 12,000 commits a second on one lane, which is 61 to 67% busy. A commit costs 133; 107; 119 µs. The edit p99 is 25; 21; 23 ms, and the strong one 52; 41; 41.

### The highest rate

```sh
./branchgraph bench workloads/night.json --server-cores 0-11 --client-cores 12-15 --no-tls --set warmup_seconds=8 --set seconds=15
```

| | Commits a second within the limits | µs a commit |
| --- | --- | --- |
| 0.4.0 | 81,351; 23,430†; 52,077† | 88; 200†; 120† |
| Old path | 66,288† | 97† |
| First build | 4,075† | 1,862† |
| PostgreSQL, with 128 clients and a quarter of the entities | 17,309; 7,431†; 8,828† | 528; 713†; 658† |

## Waiting clients

Here each client waits for one answer before it sends its next request, so latency sets the rate.

```sh
./branchgraph bench workloads/mix.json --set clients=128 --server-cores 0-11 --client-cores 12-15 --no-tls \
    --set graph.entities=50000 --set warmup_seconds=30 --set seconds=12
```

The runs with 16 clients and with one followed on the same warm cluster.

| Commits a second | 128 clients | 16 | 1 |
| --- | --- | --- | --- |
| 0.4.0 | 38,771; 32,863†; 10,239† | 9,485; 8,891†; 5,526† | 655; 621†; 462† |
| Old path | 35,959; 16,865†; 33,588† | 9,307; 5,779†; 8,027† | 670; 356†; 457† |
| First build | 20,992† | 5,084† | 397† |
| PostgreSQL | 17,309; 7,431†; 8,828† | 7,156; 6,408†; 3,129† | |

| The first run of 0.4.0 | 128 clients | 16 | 1 |
| --- | --- | --- | --- |
| µs a commit | 198 | 418 | 1,381 |
| Median | 2.1, 0.55, 3.4 | 1.2, 0.23, 1.9 | 0.97, 0.24, 1.9 |
| p99 | 7.9, 3.4, 10 | 4.9, 1.1, 6.6 | 6.0, 1.7, 9.9 |

An hour earlier, with a lighter neighbour on its disk, PostgreSQL made about 19,300 and 8,600 commits a second. So the ratios to it may be up to a fifth too high.

## Python

`clients/python/time-calls CLIENT_JSON` times one thread's small calls. The three nodes had six cores, and the client two.

| | 0.4.0 | Old path |
| --- | --- | --- |
| The client's µs for a call at the night's pace, 136 a second | 725; 607; 457 | 1,767; 1,551; 1,114 |
| Calls a second, waiting for each | 700; 781; 947 | 408; 434; 495 |
| The client's µs for a `commit_async` | 61; 52; 51 | 172; 167; 142 |
| Those commits a second, in rounds of 256 | 10,664; 12,187; 12,583 | 4,984; 5,158; 6,047 |
| The same in rounds of 10,000 | 14,420; 15,453; 16,943 | 5,769; 5,507; 6,277 |

## Other mixes

Each is one run of 7 s, on three nodes with six cores, and 50,000 entities of 1,000 bytes.

| Workload | Waiting clients | Commits a second | µs a commit | p99 |
| --- | --- | --- | --- | --- |
| `mix.json`, 300 forks, `weak_edit.edits_per_commit=50` | 16 | 2,154 | 1,764 | 16, 5.9, 23 |
| `mix.json`, 300 forks, `mix.strong=1000` | 16 | 5,898 | 482 | 7.3, 4.6, 9.3 |
| `mix.json`, 200 forks, `branches.nesting=100` | 16 | 6,161 | 354 | 8.5, 5.5, 14 |
| `main-only.json` | 64 | 12,552 | 266 | 13, 6.9, 30 |

Starting that cluster again took 6.7 s.

## When a node dies

With `kill_node_at_second`, the busiest of three nodes was killed at 1,000 commits a second. The longest gap in a branch's commits was 327 ms, and nothing was refused.
The p99 of those 7 s was 112, 15 and 177 ms.

## Long jobs

The sync that ends `night.json` carries 224,000; 81,000†; 138,000† records a second, with both clusters on the same 12 cores. The old path carried 218,000†.

```sh
./branchgraph probe pass sync              # a collection pass, and syncs between two clusters
scripts/time-import 1000000 0-11 12-15     # imports into main and into a fork, and the merge of that fork
```

The other [probes](../../docs/reference/benchmark.md#probes) time single features, such as a fork, a deep chain of forks, or a hub's links.

## Not measured for this release

- `scripts/time-import` and `hub.json` on a quiet machine.
- The highest rate of `main-only.json`.
- The night on 36 nodes of one machine.
