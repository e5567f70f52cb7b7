# Release 0.1.0 on up to 1,000 nodes

> This was the manual's page on scale at 0.2.0, which is "the current code" below. [scale.md](scale.md) tells what these runs broke, and
> [docs/scale.md](../../docs/reference/scale.md) has today's figures.

These runs are of release 0.1.0, which spread forks evenly and had another consensus. The current code has not been run across
machines; [past-performance.md](past-performance.md#the-customers-load) has its cost at this load on one machine.

The largest run had 1,000 nodes and carried 205,000 commits a second, with a milder skew than `night.json`
has and a load that rose over two minutes. With the real skew, no ramp and the same load for each node, the largest
had 300 nodes, and the latest 180. The latest kept a p99 of about 20 ms for weak edits and 35 ms for strong
transactions, also after a power cut and a partition. Every check passed in each of them.

![Commits per core-second by cluster size, and p99 over the runs on 180, 300 and 1,000 nodes](past-scale.svg)

## Hardware and method

| | |
| --- | --- |
| Machines | Virtual, x86-64, 4 GiB a core, JDK 25. Their processors differ by up to a factor of 2 |
| Network | 1 to 2 ms a round trip, with TLS, through tunnels that took 1 to 2 more cores of each busy machine |
| Disks | An fsync takes about 1 ms. The data fitted in the page cache |
| Nodes | Five to a machine of 8 cores, unless said otherwise. Three replicas, default rules |

Each figure is from one run, of the commit named. CPU is that of the node processes, without tunnels or
generators.

To repeat a run, list the machines in `hosts` and the generators in `generators`, one to a line. Copy
`secrets` and the unpacked archive to each, with its `bin` on the `PATH`:

```sh
branchgraph certs --dir secrets $(cat hosts)                                # once
scripts/start-host hosts $(hostname) 5 secrets /data/nodes --retention 60s  # on all hosts at once
scripts/run-generator generators $(hostname) secrets/client.json night1 workloads/night.json --json \
    --set graph.entities=12000000 --set branches.count=900 --set commits_per_second=61500 \
    --set sync=false --set warmup_seconds=45 --set seconds=600
```

## The curve

`night.json`, with 40,000 entities, 3 branches and 205 offered commits a second for each node. All but the
smallest run had a power cut and a partition. A p99 is that of the median 5 s; on 180 to 300 nodes, of
those before the partition.

| Nodes | 15 | 50 | 180 | 200 | 300 | 1,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Commit | 67f1ee2 | b3ac20c | d895508 | 7028d5b | 86e5eda | before 59d8d78 |
| `entity_zipf`; retention | 0.99; 60 s | 0.99; 60 s | 0.99; 60 s | 0.99; 60 s | 0.99; 60 s | 0.8; 24 h |
| Seconds measured | 300 | 220 | 420 | 260 | 600 | 540 |
| Commits a second | 3,074 | 10,260 | 36,753 | 40,575 | 61,038 | 203,106 |
| Cores used by the nodes | 8.7 | 24 | 78 | 88 | 128 | 480 |
| Commits per core-second | 354 | 428 | 473 | 464 | 478 | 423 |
| Weak edit p99 (ms) | 52 | 12 | 18 | 16 | 20 | 62 |
| Weak read p99 (ms) | 20 | 9 | 14 | 11 | 15 | 51 |
| Strong p99 (ms) | 67 | 20 | 31 | 30 | 40 | 121 |
| Busiest to median node's CPU | 1.9 | 2.6 | 2.3 | 2.2 | 2.2 | 1.8 |
| Collection pass (s) | 1.3 | 2.5 | 10 | 11 | 14 | 34 |
| Loading the basin (s) | 59 | 56 | 56 | 54 | 65 | 183 |

From a cold start, the clusters of 50 to 300 nodes were healthy in 7 to 9 s, and that of 1,000 in 17 s. One of
the three machines of the smallest run needed about twice the processor time of the others, and held a
replica of every shard.

A commit is dear here because each shard sees so few: most have a log entry to themselves. The six saturated
nodes below did over 6,000 per core-second, without collection.

## 180 nodes

Commit d895508: 36 machines, 7.2 million entities, 540 branches and four generators. The full load began at once.

- At second 147, two hosts that shared no shard lost power for 20 s.
- At second 258, four hosts were cut off from the others and from the clients for 30 s. They were chosen to take the
  majority of three shards of the hottest branch.

| Goal | Measured | Met |
| --- | --- | --- |
| All checks pass | 91,469 edits read back, 570,089 amounts | Yes |
| The rate, skewed as in `night.json` | 36,900 for 7 minutes; 33,900 at worst in the partition | At this size |
| p99 within 50 ms outside the faults | For every 5 s from second 5 to the power cut: weak edits 13 to 29 ms, reads 10 to 22, strong 23 to 50. From 12 s after the heal to the end: 17 to 23, 14 to 23 and 29 to 45 | But for the first 5 s (strong 130) and those 12 s |
| Commits back within 2 s of a host's death | 1.0 s, and none refused | Yes |
| Weak lag within 5 s while connected | At most 0.4 s; in the partition, up to 30 s. All 61,424 refusals fell in the partition | Yes |
| Forks within 2 s | 540 in 0.07 s | Yes |
| A pass within 60 s | 10 s, the mean of 41 | Yes |
| Busiest node within twice the median | 2.3, on the catalog's preferred leader; 2.1 on the next two | No |

## 300 nodes

Commit 86e5eda: 60 machines, 12 million entities, 36 million links, 90 GB of content, 900 branches and six
generators. The full load began at once, on new forks, 45 s before the measuring. The steward made its first
split after 5 s and its sixteenth after 19 s. Passes ran back to back, and collected all 120,000 unreachable
entities.

- At second 240, two hosts that shared no shard lost power for 20 s.
- At second 330, six hosts with neighbouring names were cut off from the others and from the clients for
  30 s. Such hosts share shards, so about 40 shards had no majority on the clients' side.

| Goal | Measured | Met |
| --- | --- | --- |
| All checks pass | 177,549 edits read back, 1,269,812 amounts | Yes |
| The rate for 10 minutes, skewed as in `night.json` | 61,500 until the partition, 57,400 at worst in it, and 60,700 after it | But for 1% after the partition |
| p99 within 50 ms outside the faults | Seconds 25 to 240, for every 5 s: weak edits 16 to 28 ms, reads 13 to 21, strong 30 to 62. Before that, strong up to 4.8 s. After the heal, in the median 5 s: 177, 1,245 and 438 ms | Only before the partition |
| Commits back within 2 s of a host's death | 0.95 s, and none refused. As the hosts rejoined, at most 1.0 s | Yes |
| Weak lag within 5 s while connected | At most 0.3 s, and 1.5 s in the 5 s after the heal. But about 1,200 operations a second were refused from then on | For the reads that were answered |
| Forks within 2 s | 900 in 0.09 s. A single fork under load: p50 62 ms | Yes |
| A pass within 60 s | 14 s, the mean of 23 | Yes |
| Busiest node within twice the median | 2.2 | No |
| Sync of 5 million records while the partner crashes | [Below](#sync-while-the-partner-crashes) | Yes |

After the heal, two replicas of one shard of the hottest branch had a lane at 100% for the rest of the run,
and its leader for three minutes longer. Two causes of such an overload were removed in fa80e3e and 7a6c9c2; this
size was not run again. On 50 nodes the same faults cost
nothing lasting: no refusal, lag at most 0.14 s, and a p99 over the whole run of 14 ms for weak edits and
24 ms for strong transactions.

## 1,000 nodes

A build before 59d8d78: 200 machines, 40 million entities, 120 million links, 300 GB of content and 3,000
branches, with `entity_zipf=0.8` and `ramp_seconds=110`. Retention was 24 hours, so passes removed nothing.

There were 20 generators, which used 31 cores. `main` began on 256 shards. Passes ran back to back, and five
branches a second were forked and deleted. The run inherited the links that two short ones had added to `main`.

- At second 244, two hosts that shared no shard lost power for 20 s. One of them dropped its unsynced writes.
- At second 305, 20 hosts were cut off from the others and from the clients for 30 s.

| Goal | Measured | Met |
| --- | --- | --- |
| All checks pass | 600,858 edits read back, 5,647,072 amounts | Yes |
| The full rate for 10 minutes, skewed as in `night.json` | The full rate for 9 minutes with `entity_zipf` 0.8; it dipped to 149,000 in the partition | No |
| p99 within 50 ms outside the faults | In the median 5 s: weak edits 62 ms, reads 51, strong 121. The first 75 s were worse, up to 1 s | No |
| Commits back within 2 s of a host's death | 1.8 s, and none refused. Half a minute later, as the hosts rejoined, one branch waited 4.4 s | Yes |
| Weak lag within 5 s while connected | 0.3 s before the partition. It reached 25 s in it, and took about 20 s after the heal to fall below 5 s | Not just after the heal |
| 3,000 forks within 2 s | 0.22 s. A single fork under load: p50 143 ms | Yes |
| A pass within 60 s | 34 s, the mean of 16, over up to 146 million links | Yes |
| Busiest node within twice the median | 1.8 | Yes |
| Sync of 5 million records while the partner crashes | Not run | No |

All 1.9 million refusals fell in the partition and the 20 s after it.

## Sync while the partner crashes

The partner had one node to a machine of 2 cores. Every 5 or 6 s one of them lost power, with its unsynced
writes, and was started again 2 s later.

| Source, commit | Partner | What was sent | Power cuts | Time | Checked |
| --- | --- | --- | --- | --- | --- |
| 300 nodes, 86e5eda | 12 nodes | 5,999,977 records, imported into 12 forks of an empty `main`, since the partner could not hold the real one | 20 | 108 s | All 12 digests equal; `check` on the partner |
| 50 nodes, b3ac20c | 8 nodes | 4,398,495 records: all that the mix had changed on `main` and 150 forks | 6 | 38 s | All 151 digests equal |

On 50 nodes, the first mirror of `main` (2 million entities, 15 GB) had taken 252 s.

## Known limits

| Limit | Measured |
| --- | --- |
| One node serves an entity, and near its limit may not recover from a fault while the load lasts. Python's reads, and strong ones, fetch all of its links each time, about 55 bytes each | Twelve nodes on six machines of 3 cores, with one fork at 2,800 commits a second. The hottest entity's machine sent about 100 MB a second. After a partition, refusals ended within 25 s in one run, and went on to the end of the load in another; both of builds shortly before d895508, whose Java client also fetched whole lists |
| Strong transactions on one busy entity take turns, and past some rate their queue grows | `main-only.json` below. In the first of those runs on twelve nodes, the strong p99 was seconds for 40 s after the heal |
| An idle node's CPU grows with its replicas | Over 3% of a core with 24 |

## One branch on more nodes

One node to a machine of 2 cores, 2 ms apart; one run each. **With the file's skew, four times the nodes carry twice the load,**
against an aim of three times.

| `main-only.json`, commits a second | Commit | 6 nodes | 24 nodes | Ratio |
| --- | --- | --- | --- | --- |
| As it is, on clusters that had just run it | 4b58177 | 1,246 | 2,434 | 2.0 |
| As it is, on new clusters, whose JVMs were still compiling | 4b58177 | 679 | 2,233 | 3.3 |
| 1,024 waiting clients for 3 s, in the first of these rows | 4b58177 | 5,372 | 7,860 | 1.5 |
| 100 waiting clients a node for 20 s, with `entity_zipf` 0 | 67f1ee2 | 23,268 | 76,776 | 3.3 |

The strong p99 binds, with the 24 machines 60% idle. A strong transaction takes 17 to 21 ms in the median there, and a quarter of them
queue for one entity. Machines of one core held the limits only at a few hundred commits a second.

## Growing, shrinking and losing a node

`night.json` at 1,500 commits a second, one node to a machine. Nine nodes joined three, and three minutes
later the six oldest were retired at once. Nothing was lost or refused in any of these runs.

| Machines, commit | Weak edit p99: steady | Whole run | Worst 5 s, growing | Worst 5 s, shrinking | Retiring took |
| --- | --- | --- | --- | --- | --- |
| 4 cores, 67f1ee2 | 9 ms | 9.5 ms | 281 ms | 92 ms | 76 s |
| 4 cores, 3 ms apart, f9266ae | 14 ms | 34 ms | 94 ms | 87 ms | Two replicas were left after 110 s |
| 2 cores, b3ac20c | 12 ms | 37 ms | 326 ms | 520 ms | 69 s |

Only the first run kept its p99 within twice the steady one. In the second, 8 of the 53 periods from the first join on were
above that; three of them while the `retire` commands were starting on the generator's own two cores.

In the first, 50 of the 58 periods of 5 s from the first join on were within twice the steady p99. The 281 ms
fell in a period with no handover, copy or split; the next worst while growing was 22 ms.

In that run one of the remaining six nodes was then destroyed. Commits were back in 1.7 s, and every shard had
three replicas again after 85 s, of which 60 are the wait before a node counts as gone.

Earlier runs (before 59d8d78) had six nodes of 2 cores, `torture --config`, and the night mix at 1,000 commits a second:

| Faults | Result |
| --- | --- |
| Power loss on one node; on all, with one left down; clocks 3 h ahead and 5 h behind; partitions, one-way too; a pause; a disk of 20 operations a second | Every promise held, and the mix's checks passed. Lag is not judged in such a run |
| With those clocks: power loss, a pause, a full disk, and a node destroyed | Every promise held. The longest commit gap was 1.4 s, lag at most 130 ms, and the mix had no refusal. The full node halted and was restarted. The destroyed node's shards were rebuilt unaided |

## Idle nodes

Measured from a minute and a half or more after the start. At this density `up` leaves out the optimizing compiler.

| Nodes, commit | Replicas a node | Of a core: median, most | Resident |
| --- | --- | --- | --- |
| 34 on 16 shared cores, 59d8d78 | 6 | 1.7%, 3.2% | 175 to 182 MB |
| 100 on 16 shared cores, 5d39c94 | 24 | 3.8%, 7.3% | 197 to 215 MB |
| 51 on three machines, 67f1ee2 | 24 | 3.8%, 7.6% | 221 to 232 MB |

Over three quarters of that is the replicated logs and their sockets. On 1,000 nodes, 20 s after the start, the
catalog's leader had 35% of a core and 1 GB; that size was not measured again.

## Thirty nights

`scripts/run-nights 30 workloads/night.json /tmp/nights --nodes 4 --jvm-option=-Xmx1g` at 5d39c94, on one
machine. Each night forks 3,000 branches, makes 30,000 commits and deletes them, with a retention of 10 s.
The figures are sums over the four nodes, in MiB.

| Night | 1 | 5 | 10 | 15 | 20 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Shards | 8 | 8 | 8 | 8 | 8 | 8 | 8 |
| Live heap | 360 | 437 | 510 | 534 | 536 | 520 | 521 |
| Stores | 245 | 317 | 316 | 341 | 370 | 355 | 393 |
| Logs | 633 | 633 | 641 | 649 | 649 | 649 | 649 |
| Records, for one replica of each shard | 111 | 101 | 122 | 111 | 105 | 124 | 122 |

These nights are 45 s apart, so two things that are kept for a fixed time overlap several. An erased branch keeps its
row for five minutes, which the heap shows. The stores grow by about 4 MiB a night while the records do not,
which fits the journal of commits; that is kept for two hours, longer than the run. No shard split here.
That split shards go again with their branches is tested in the simulation only.

## 4 billion entities and 30 TB on 600 nodes

None of the last column was run.

| | Measured | Assumed | Projected |
| --- | --- | --- | --- |
| Processor | 478 commits per core-second on 300 nodes, and 423 on 1,000 | A commit costs the same on 100 times the data | 0.7 to 0.8 cores a node on average; allow 4 or more for hot shards |
| Disk | About 165 GB a replica of `main` on 1,000 nodes; half of the content is zeros | Linear | 83 GB a node; about 165 GB if content does not compress |
| Disk reads | About 800,000 shard reads a second on 1,000 nodes, from memory | At worst each goes to disk once | 1,300 a second a node |
| One fork | 62 ms on 256 shards, on 300 nodes | Linear in shards; 2,000 to 4,000 of 8 GiB | 0.5 to 1 s. A batch of forks pays that once |
| A pass over 12 billion links | With 130,000 links a node: 1.3 s on 15 nodes, and 14 s on 300 | A node scans 150 times as many; enough heap for the mark | 4 minutes if the part that grows with the nodes does not grow with the links, and 70 if it does. The goal of 10 is not shown |
| Sync of 50 million records | 116,000 a second from 50 nodes, and 56,000 from 300, to small partners that were crashing | One `sync` command, at those rates | 7 to 15 minutes, against a goal of 5 |

## Release 0.3.0 across machines

The builds were those that led to commit 880b21b. These are from virtual machines of 8 cores. Their speed differs by up to a factor of two and drifts, a round trip takes about 3 ms under load, and
their network takes one or two cores of each, which are not counted. Latencies are in ms for weak edits, weak reads and strong transactions. Every check passed, except that the last run was ended before its checks.

| Nodes | Offered a second | Release | µs a commit | Median | p99 |
| --- | --- | --- | --- | --- | --- |
| 60 on 12 machines | 20,520 | 0.3.0 | 799 | 19, 8.9, 33 | 48, 31, 77 |
| | | 0.2.0 | 1,297 | 15, 6.9, 21 | 63, 48, 80 |
| 60 on 12 others | 20,520 | 0.3.0 | 813, with 0.2% refused | 23, 12, 41 | 108, 64, 199 |
| | | 0.2.0 | 1,222 | 16, 8.0, 23 | 77, 57, 100 |
| 600 on 40 machines | 68,000, ramped | 0.3.0 | 1,490 | 23, 10, 42 | 121, 67, 4,653 |
| 600 on 40 machines | 205,000 at once | 0.3.0 | Overloaded: 93,000 a second commit | | Over 8,000 |

Release 0.2.0 ran with half as many clients, since each of its clients connects to every node. No run held the limit of 50 ms for strong transactions. A commit makes 1.37 remote reads, and [the journal](roofline.md) accounts for its cost stage by stage.
