# Performance of 0.1.0 to 0.3.0

> Up to [the last section](#release-030), this was the manual's page on performance at 0.2.0. "Now" means the commit that a table or its text names, and "the customer's load" is one
> node's share of the night. [docs/performance.md](../../docs/reference/performance.md) has today's figures.

There are two goals, and neither is met: a tenth of release 0.1.0's cost at the customer's load, and ten times PostgreSQL's
rate on three saturated nodes. [speed.md](speed.md) has profiles, and [past-scale.md](past-scale.md) the runs on up to 1,000 nodes.

The README summed it up in this way:

> At the customer's load of 342 commits a second for each node, 18 nodes on one machine make about 1,500 commits per core-second, with
> collection running and a p99 under 25 ms. That is 5.8 times what release 0.1.0 makes, against a goal of ten.
> Sixteen waiting clients on three nodes, however, get only two thirds of that release's rate.

## The customer's load

The customer has 342 commits a second, 5 branches and 40,000 entities for each node. Here 18 nodes share 28 cores and one disk
of an AMD EPYC virtual machine that runs nothing else:

```sh
./branchgraph bench workloads/night.json --nodes 18 --server-cores 0-27 --client-cores 28-31 --set sync=false \
    --set commits_per_second=6156 --set branches.count=90 --set graph.entities=720000 --set graph.content_bytes=500
```

The two builds ran in turn, three times each, with fresh seeds. The current `bench` drove both, through `--config`, on a cluster
that `up --retention 10s` had started on those cores. Latencies are in ms for weak edits / weak reads / strong transactions.

| | Commits per core-second | p50 in the median run | p99 in the median run | Within 50 ms |
| --- | --- | --- | --- | --- |
| Now (6b6ea9e) | 1,475; 1,541; 1,505 | 4.9 / 1.3 / 6.2 | 14 / 7 / 17 | Every run |
| Release 0.1.0 (5f1a0a3) | 261; 262; 260 | 12 / 3.9 / 23 | 87 / 51 / 121 | No run |

That is 5.8 times cheaper. Every run held the rate and passed its [checks](../../docs/reference/benchmark.md#checks).

- Content is 500 bytes an entity, less than the file has, so that 18 nodes fit on one disk.
- The runs are short, and their processor time includes the JIT compiler's, which was about a fifth in one profile.
- A collection pass starts every 15 s. It takes 2 s now, and took 8.
- The release used about 24 of the 28 cores, and its virtual cores waited longer for real ones. That may worsen its figures.
- All of `main` fits in the nodes' caches of inherited records. On 4 billion entities it will not, and reads will cost more.

### What it costs waiting clients

**A few waiting clients are slower than in 0.1.0.** This is `mix.json` on three nodes and 12 cores, for 10 s after a warm-up of 10, with
50,000 entities of 1,000 bytes. The same two builds ran in turn. Only the third round had a quiet host for both.

| Clients | | Commits/s | Per core-second |
| --- | --- | --- | --- |
| 16 | Now | 4,442; 4,465; 4,200 | 1,257; 1,315; 1,227 |
| | 0.1.0 | 5,581; 6,942; 7,062 | 782; 1,039; 1,041 |
| 128 | Now | 22,072; 28,435; 29,409 | 3,497; 4,775; 4,451 |
| | 0.1.0 | 10,988; 16,228; 23,637 | 1,501; 1,969; 2,569 |

A fork's p99 was also about twice as long. The cause has not been found.

## Method on three nodes

**The figures from here on are those of release 0.1.0,** unless a table says otherwise.

Three nodes share 12 virtual cores and one disk, and the generator has 4 more
(`--server-cores 0-11 --client-cores 12-15`). Commits are synced on a majority, every `bench` run has a fresh seed,
and every run passed its [checks](../../docs/reference/benchmark.md#checks). A p99 is given in ms for weak edits / weak reads / strong
transactions. A cell with three figures holds three rounds, in each of which the systems ran in turn.

| Machine | |
| --- | --- |
| A | AMD EPYC VM of 32 cores, running nothing else |
| B | AMD EPYC VM of 32 cores, nearly twice as fast. Its other 16 cores ran tests or another benchmark |

PostgreSQL 18 runs the same edits and reads on a purpose-built overlay schema, with one primary, two standbys,
quorum commit, and one stored function for each operation. It has no collection, sharding or sync. MongoDB 8.3 and
Cassandra 5.0 reached about 300 commits per core-second on that mix, on another machine.

## The night

`./branchgraph bench workloads/night.json` searches for the highest rate with every p99 within 50 ms, while
passes run back to back and branches come and go. PostgreSQL has 128 clients. Machine A.

| | Commits/s | Per core-second | Rate to PostgreSQL's |
| --- | --- | --- | --- |
| Quiet host, commit 074c1c5 | 45,219; 51,736; 40,447 | 4,946; 5,515; 4,323 | 3.2; 2.7; 2.5 |
| PostgreSQL | 14,321; 19,386; 16,099 | 1,511; 2,044; 1,678 | |
| Contended host, c5749c2 | 28,846; 19,942; 29,874 | 3,308; 2,409; 3,547 | 1.5; 2.1; 1.5 |
| PostgreSQL | 18,705; 9,717; 19,565 | 1,942; 1,484; 2,079 | |

On the quiet host the median p99 was 25 / 15 / 41; the strong one binds. The largest node held 5.8 to 8.0 GB, and a commit
wrote 2,700 to 2,900 bytes to disk, with its replicas and compaction. On the contended one the virtual cores waited about
four minutes in all for real ones during each night. The code does not explain the gap: in turn at a fixed 40,000 a second,
074c1c5 made 4,276 to 4,487 commits per core-second and the later 991da38 made 4,284 to 4,400. Both missed the limits in a
contended round; in two quiet ones their strong p99 was 59 and 34, and 39 and 32.

The search is coarse, because one stall fails an attempt and the later steps down are a quarter each. In turn on a quiet A, and without
PostgreSQL, f9266ae made 36,660, 42,216 and 61,115 commits a second, and the earlier 9b795c3 made 42,834, 54,309 and 50,468. At a fixed
45,000 they cost the same: 4,219 to 4,829 commits per core-second at 51b019c, against 4,352 to 4,468.

A node spends spare processor time on latency, so the figure per core-second rises with the load.

### Beside the baseline

The baseline is commit `f55004b`, the first that ran the whole night. Machine B, 20 s at a fixed rate after a warm-up of
30 or 40, without the sync to a partner (`sync=false`).

| Offered | | Commits/s | Per core-second | p99 |
| --- | --- | --- | --- | --- |
| 26,000, in turn | Now | 26,024; 25,965 | 3,447; 3,952 | 8 / 4 / 12; 23 / 4 / 38 |
| | Baseline | 26,052; 26,072 | 3,539; 3,884 | 16 / 8 / 28; 16 / 7 / 25 |
| 75,000, in turn | Now | 74,237; 75,031; 74,910 | 8,866; 8,472; 8,728 | 811 / 725 / 1,073; 28 / 15 / 47; 22 / 12 / 38 |
| | Baseline | 18,899; 18,943; 19,877 | 2,329; 2,094; 2,359 | Over 10 s, overloaded |

## Waiting clients

`./branchgraph bench workloads/mix.json --set clients=N --set seconds=20`, on machine A at commit ae86247.

| Clients | | Commits/s | Per core-second | Median p99 | Rate to PostgreSQL's |
| --- | --- | --- | --- | --- | --- |
| 16 | Branchgraph | 6,672; 7,094; 6,886 | 1,006; 1,075; 1,011 | 4.4 / 1.0 / 7.6 | 0.73; 0.85; 0.77 |
| | PostgreSQL | 9,134; 8,368; 8,955 | 1,693; 1,598; 1,653 | 2.2 / 0.5 / 2.4 | |
| 128 | Branchgraph | 30,014; 32,195; 30,440 | 3,306; 3,493; 3,325 | 7.5 / 2.9 / 12 | 1.57; 1.69; 1.60 |
| | PostgreSQL | 19,176; 19,035; 19,068 | 2,016; 2,008; 2,013 | 19 / 1.5 / 20 | |

At c5749c2 with the full 45 s, the one quiet round of three gave 0.79 and 1.82. The other two gave 0.79 and 0.77 with 16
clients, and 22,568 and 26,194 commits a second with 128.

## All on `main`

| Run | Result |
| --- | --- |
| `main-only.json`, on A at 7d18db9 | 18,371; 18,420; 21,673 commits/s within the limits, at 2,974; 3,036; 3,585 per core-second. That is about PostgreSQL's rate on the mix above, which did not run beside it. The strong p99 binds |
| The same at 9b795c3, in turn with those | 1,822; 2,409; 1,996 |
| `main-only.json` at a fixed 8,000 a second, on A at 51b019c | p99 7 / 4 / 13 in each of three runs |
| `hub.json` with 256 clients for 15 s, on A | 15,980; 16,875; 17,491 commits/s, which is 92%, 94% and 104% of the rate with `strong.hub_link_share=0`; at ae86247 |

The search leaves its links on `main`, so in the first row a read returned 4,400 to 9,400 on average. The Java client fetches only
their changes; through Python, each read fetches them all.

## Harder runs

Machine B at about 991da38, one run each, `mix.json` with 1,000 bytes of content unless said otherwise.

| Run | Result |
| --- | --- |
| `clients=1024` | 96,886 commits/s, 12,931 per core-second, p99 17 / 7 / 30 |
| `commits_per_second=160000` | 78,718 commit, with a median latency of 0.5 s. The rest are refused. The largest node holds 6.6 GB |
| On 9 cores with 7 for the generator: 1,024 clients, and then twice their rate offered | 86,040, and then 105,012, with 76,075 in the worst 5 s and 8.7 GB |
| `commits_per_second=60000`, `kill_node_at_second=8` | The longest gap in a branch's commits is 0.65 s, and nothing is refused |
| 128 clients, `weak_edit.edits_per_commit=50` | 7,244 commits/s, p99 57 / 27 / 71 |
| 128 clients, `weak_read.hops=3` | 11,392 commits/s, p99 17 / 40 / 32 |
| 128 clients, 1.5 million entities of the file's size, `entity_zipf=0`, `--jvm-option=-Xmx640m` | 16,135 commits/s, p99 21 / 14 / 28. A node has 6.5 GB on disk and 1.5 GB in memory, and its store's files are dropped from the page cache ten times a second. The host may have cached the disk |

### Thirty minutes

**Latency does not stay flat.** `night.json` on B at 50,000 commits a second, with `entity_zipf=0.8`, no partner, 1,000 bytes
of content and 200 in new entities. The p99 is that of the median 15 s.

| Minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
| --- | --- | --- | --- | --- | --- | --- |
| Weak edit p99 | 19 | 20 | 25 | 28 | 40 | 47 |
| Strong p99 | 29 | 31 | 38 | 39 | 58 | 74 |
| Largest node, GB | 6.8 | 7.8 | 9.9 | 12.2 | 13.0 | 13.6 |

In the last five minutes 13,482 operations were refused. A commit wrote 3,112 bytes to disk. The forks outgrow the leaders'
row caches, so reads begin to seek, and hot entities keep gaining links. Memory rises until the heap's 8 GiB and the store's 6 are
used. At 70,000 a second it levelled off at 16 GB, but the cluster was overloaded from the fifteenth minute and refused 2% of the run's operations.

## Single features

`./branchgraph probe`, on machine A at ae86247: the range of three runs. Times are medians unless said otherwise.

| Work | Result |
| --- | --- |
| Incrementing one prop with `run` | 225 to 250 a second for one client, and 407 to 457 for 64. The slowest client gets 98% of the mean |
| A fork under load, with 30,000 alive | 16 to 24 ms, and a p99 of 31 to 43 ms. 3,000 in one call take 119 to 125 ms |
| A read 100 forks deep | 0.33 to 0.40 ms, against 0.36 to 0.43 one fork deep |
| A read of a prop with 100,000 versions | 0.25 to 0.44 ms, against 0.21 to 0.51 with one |
| An entity of 1,000 props | 0.6 to 0.8 ms to read, and 1.2 to 1.6 to set one |
| Reading 16 MiB of content | 35 to 53 ms |
| Paging through 100,000 links to a hub | 111 to 134 ms |
| A traversal that reaches 100,000 entities | 143 to 228 ms |

## Long jobs

The same runs of `probe pass sync`, where two clusters share the 12 cores, and of `scripts/time-import 1000000 0-11 12-15`,
which loads a million entities and two million links from CSV.

| Work | A second | Aim |
| --- | --- | --- |
| A pass over 10 million links, 100,000 deep | 2.7 to 3.2 million links. With 3,000 forks it takes 0.94 to 1.05 times as long; commits' p99 is unchanged | 2 to 10 million |
| Sync of a whole graph | 326,000 to 413,000 records | 300,000 |
| Sync of a million changed props | 209,000 to 301,000. A thousand take 0.3 to 0.4 s | 300,000 |
| Sync of 3,000 forks with 500 edits each | 91,000 to 146,000 | 300,000 |
| Sync after the night | 162,000 to 190,000 | 300,000 |
| Import into `main` | 203,000 to 227,000; a second import, 179,000 to 244,000 | 300,000 |
| Import into a fork | 165,000 to 189,000 | 300,000 |
| Import into `main`, with the importer of 0.3.0 | 77,000, in one run with one node and the importer on six cores of a busy host. It also runs in a heap of 256 MB | 300,000 |
| Merge of that fork | 105,000 to 125,000 | |

## Release 0.3.0

These are from the builds that led to commit 880b21b. [cost-of-the-fixes.md](cost-of-the-fixes.md) has what the later bug fixes cost,
and [cost-elsewhere.md](cost-elsewhere.md) compares 0.4.0 with 0.3.2.

**The night.** The 18 nodes ran `real-night.json` at 6,156 commits a second, with 90 forks and 90 clients.
Each cell has the runs of one build, made in turn with the other's. Latencies are medians over the runs, in ms for weak edits, weak reads and strong transactions.

| Run | Release | µs a commit | Median | p99 |
| --- | --- | --- | --- | --- |
| 18 nodes on 28 cores | 0.3.0 | 618, 585, 618 | 9.9, 3.4, 17 | 18, 9, 27 |
| | 0.2.0 | 834, 837, 854 | 6.3, 1.9, 7.9 | 25, 13, 36 |
| `packed.json` on 6 cores | 0.3.0 | 334, 345, 349 | 7.9, 3.2, 12 | 20, 14, 28 |
| | 0.2.0 | 368, 384, 475 | 5.5, 1.5, 6.8 | 414, 406, 434 |
| `night.json` at 20,000 a second, on 6 cores | 0.3.0 | 168, 165, 172 | 12, 4.1, 21 | 71, 47, 119 |
| | 0.2.0 | 211, 210, 215 | 19, 5.5, 31 | 103, 52, 159 |

These are short runs on virtual machines, of 15 to 25 s after a warm-up of 45 to 75 s, with smaller content or graphs than the files have. Gathering trades a longer median for less work.
The first two rows of 0.3.0 were measured with a tick of 2 ms on every lane. The highest rate that three nodes hold has not been measured for this release.

**Waiting clients,** on `mix.json` with 12 cores for the nodes and 4 for the generator.
With 50,000 entities, for 8 s after a warm-up of 12, on a machine that ran nothing else. PostgreSQL 18 runs the same edits and reads on an overlay
schema, with a primary, two standbys and quorum commit.

| Clients | Commits a second | Release 0.2.0 | PostgreSQL |
| --- | --- | --- | --- |
| 1 | 381, 369, 307 | 330, 343, 338 | Not run |
| 16 | 9,055, 8,715, 8,730 | 3,918, 4,922, 4,668 | 8,713, 8,048 |
| 128 | 36,619 to 36,947 | 17,688 to 27,857 | 17,334 to 18,132 |

**Long jobs.** Both figures below are from a virtual machine whose other cores were busy.

| Work | Records a second | Measured on |
| --- | --- | --- |
| Import of a million entities and two million links from CSV | 77,000 | One node and the importer on six cores; one run |
| Sync of 990 forks with 500 edits each | 151,000 to 165,000 | Two clusters of three nodes and the command on eight cores; three runs of `probe sync --scale 0.33` |
