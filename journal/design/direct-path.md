# A way through the gateway without a fiber

It was built, measured and taken out again. It is in commit `ccf43141`, and its last line came with the commit "Fetch a direct request's inherited pages without a fiber".

## The problem

Nearly all of the night's requests are a few blind edits with their commit, or one entity with its links, sent to the lane that leads the fork.
Each gets a fiber, and a commit also a `Transaction`, a `WritePlan` and the router. An earlier prototype that went from a request's bytes straight to the
leader and the row cache had saved 18% of the lanes' and sync threads' time. It left out limits, memory accounts, eras, admission and the generated parser.

## What was built

A session offered each request to a direct path first. That took two plain steps, with a callback for the inherited pages between them.

| Request | First step | Second step |
| --- | --- | --- |
| A transaction of up to 8 blind edits, on the lane that leads its only shard | Edits to records | Checks, and the call to the leader |
| A weak get of up to 16 entities without content, with links or held links, alone or as a hop | Read the own layer from the rows | Lay it over the inherited pages |

It kept every rule by calling the general way's classes, and it kept the generated parser, since `Limits` would otherwise exist twice.
Where a rule would wait or refuse, it declined, and the general way began anew. A commit that had reached the leader was settled first.
All of the simulation and a run of `torture` passed with `ccf43141`.

## What it gained

The builds with and without it ran at the same time on the same cores of a busy virtual machine, with durability and TLS on, after 50 to 100 s of warm-up.
Nodes had two cores each, and so ran with little inlining. All runs passed the benchmark's checks. No run was made on a quiet machine.

| Load | µs a commit, without | With | Edit p99 in ms, without | With | The gateway's samples | Its garbage |
| --- | --- | --- | --- | --- | --- | --- |
| `packed.json`, 36 forks, 2,800 commits a second | 249 | 248 | 23 | 22 | | |
| The same, profiled | 309 | 316 | 28 | 33 | -7% | -25% |
| The same, profiled, with a fiber still in the fetch | 311 | 317 | 30 | 41 | -5% | -20% |
| `real-night.json` on 6 nodes, 2,050 commits a second | 548 | 545 | 96 | 86 | | |
| The same, profiled | 643 | 655 | 420 | 590 | -6% | -14% |
| `mix.json`, 1,024 waiting clients, 36 forks | 126 | 125 | 174 | 187 | | |

The gateway is about a fifth of all samples, so the profiles put the gain at 1 to 2% of a node. The totals cannot show so little:
in another pair, a compaction that fell into one side's window of 30 s made most of a difference of 8%.

## The wrong guess

We took the fiber and the layers of objects for the cost. The cost is the work that both ways have to do. Of all samples on a packed cluster with the direct path:

| Step | Share |
| --- | --- |
| Requests that went the general way, such as strong transactions and the benchmark's own read-backs | 3.7% |
| The leader's checks and proposal, with its look at the rows | 3.2% |
| Looking in the inherited cache | 3.2% |
| Reading the own layer | 2.7% |
| Parsing | 2.4% |
| Records, replies, accounts and the rest of the gateway | 6.8% |
| **The gateway** | **22%** |

Within those, 2.7% is the caches' index, nearly all in loads from memory. Outside the gateway, the system call that writes to a socket takes 12% by itself, and the log's syncs as much.
Why the prototype gained so much more was not traced.

## Why it went

- It took 900 lines, and made a second place for each rule about beginning a transaction. A check of mirrors that was written at the same time already had to be added there too.
- The simulation charges a lane for each fiber that it starts. A direct request was free there, and `SaturationTest` failed once the last fiber was gone. Whoever tries again must first charge requests themselves.

What stays is the room that was made for it: `Preview`, `CommitLoop` and `EditReadSet` out of `Transaction`, `BlindEdits` and `NamedEntities` out of `WritePlan`, and `SnapshotEra` out of `WeakSnapshot`.
So do `NearAndFarTest`, and a campaign whose users make short transactions at their leaders.

## What was priced and not built

Each is an upper bound: the share of all samples that the code takes now. The [parser](reply-bursts.md), and the [rows, entries and merging](in-place.md), were built later.

| Change | Packed | The night on 6 nodes |
| --- | --- | --- |
| A parser written by hand | 2.5% | 2.0% |
| Changing rows in place: all of `LayerRows.put`, of which the copying is a small part | 1.7 to 3.1% | 1.4% |
| A flat request for the leader: all of `ShardLeader.commit` | 2.3 to 3.2% | 2.1% |
| One buffer for an entry's commits: parsing entries on followers | 0.6% | 0.7% |
| The store's writer and merger, in runs of two minutes | 2 to 7% | 1.1% |

A quota of 80 forks a lane in place of 40 was tried once, without the direct path, on the night with 6 nodes, 72 forks and 4,900 commits a second: 410 µs a commit against 408.
It was not checked that the forks stayed on one lane. The quota stays at 40.
