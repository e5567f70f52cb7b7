# The journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and why the choice fell as it did.
An entry describes the code of its time, and says at its top if its design has since been replaced. The [manual](../README.md#manual) describes today's product,
and its [glossary](../docs/architecture.md#glossary) explains the words. "The customer" is the laboratory whose [night](../docs/performance.md#the-night) the store is built for.

## Transactions

| Entry | Subject |
| --- | --- |
| [commit-protocol](commit-protocol.md) | Eight mechanisms that the commit protocol does without |
| [layer-placement](layer-placement.md) | Why a fork starts on one shard, and is not spread over all |
| [lock-table](lock-table.md) | One table for readers' leases and commits' locks |
| [contention](contention.md) | Strong transactions that take turns at hot entities. *Replaced* |
| [conditions](conditions.md) | `require` and `add` on the leader, by the escrow method |
| [staged-commits](staged-commits.md) | Commits larger than memory, and limiting an entity's size without a read |
| [freshness](freshness.md) | When a weak snapshot may be stale |
| [reads-and-later-edits](reads-and-later-edits.md) | Which of its transaction's edits a read of several pages sees |

## The request path

| Entry | Subject |
| --- | --- |
| [fibers](fibers.md) | Continuations on event loops, against futures and virtual threads |
| [lanes-and-pages](lanes-and-pages.md) | Packed pages of records, and serving a request on one thread |
| [sockets-on-lanes](sockets-on-lanes.md) | Reading and writing sockets on the thread that does the work |
| [lean-path](lean-path.md) | Reads and commits as plain steps on one lane, and a write set that is packed once |
| [pace](pace.md) | When a lane gathers its work: clients say whether they wait |
| [batching](batching.md) | Finding out by trial whether batching pays. *Replaced* |
| [inherited-reads](inherited-reads.md) | Caching what forks inherit, and reading it ahead |
| [long-entities](long-entities.md) | Sending only the changes to a long list of links |
| [compiler](compiler.md) | What the JIT compiler costs a small node |
| [cold-nodes](cold-nodes.md) | Warming a new JVM before it leads busy shards |

## Overload and memory

| Entry | Subject |
| --- | --- |
| [overload](overload.md) | Keeping one leader's overload from spreading |
| [heap-budget](heap-budget.md) | One memory budget for all requests |
| [request-memory](request-memory.md) | Messages that are small on the wire and large in memory |
| [large-commits](large-commits.md) | Booking room for a large commit on its replicas |

## Replication

| Entry | Subject |
| --- | --- |
| [consensus](consensus.md) | Replacing the Raft library by a step function |
| [checking-consensus](checking-consensus.md) | Simulation, exhaustive search and planted bugs for that consensus |
| [vouching](vouching.md) | How a member may vote after a start, and how members change |
| [old-disks](old-disks.md) | Noticing a disk that was restored from an old copy |
| [snapshots](snapshots.md) | Sending a shard's state to a new replica |
| [revival](revival.md) | Starting a shard again from its last replica |
| [failover](failover.md) | Committing again within 2 s of a node's loss |
| [shared-log](shared-log.md) | One write-ahead log for all groups of a node |
| [entry-cost](entry-cost.md) | What a log entry cost under the Raft library. *Replaced* |
| [thrift](thrift.md) | What an entry costs in a quiet group, and for clients that wait |
| [rest](rest.md) | How idle shards move their stamps on without entries |
| [late-answers](late-answers.md) | That library's leaders on a starved host. *Replaced* |

## Storage

| Entry | Subject |
| --- | --- |
| [record-tables](record-tables.md) | Keeping the graph's records in tables of our own |
| [store](store.md) | RocksDB without its own log, and repacking content |
| [row-cache](row-cache.md) | One cache of rows, outside the heap |
| [damage-and-full-disks](damage-and-full-disks.md) | Scrubbing, repairing single replicas, and a reserve of disk space |
| [starting-afresh](starting-afresh.md) | How a node gives up its data and refills without an operator |

## The cluster

| Entry | Subject |
| --- | --- |
| [catalog](catalog.md) | Guarded updates on each node's copy of the catalog |
| [catalog-changes](catalog-changes.md) | Making each change to the catalog act once |
| [steward](steward.md) | Founding a cluster, and moving and splitting its shards |
| [packing](packing.md) | Packing forks on few leaders, and copysets |
| [branch-identity](branch-identity.md) | Why a handle never meets another branch |
| [deleted-names](deleted-names.md) | Who may say that a branch lives |
| [branch-ids](branch-ids.md) | Branch ids that splits do not use up |
| [unseen-time](unseen-time.md) | Why stops and leaps of the clock age nothing |
| [clock-eras](clock-eras.md) | The age of a weak read after the clock was set back |
| [who-and-how-much](who-and-how-much.md) | Commits' authors, branches' usage, and the last day's trouble |
| [revocation](revocation.md) | Revoking a token across a partition |

## Collection

| Entry | Subject |
| --- | --- |
| [mark](mark.md) | One traversal for all branches |
| [sweep](sweep.md) | Removing garbage in a strong transaction |
| [pruning](pruning.md) | Removing old versions through the log |
| [incremental-collection](incremental-collection.md) | Marks and pruning that read only what has changed |
| [background-work](background-work.md) | What collection costs the commits, and how it is paced |
| [quiet-background](quiet-background.md) | Marking, pruning and feeding the catalog less often |
| [kept-entities](kept-entities.md) | Entities that are roots of their own |

## Merge, sync and backup

| Entry | Subject |
| --- | --- |
| [differences](differences.md) | One way to find what differs between two snapshots |
| [merge](merge.md) | A merge of any size as one commit, and finding its base |
| [merge-and-collection](merge-and-collection.md) | Finding what a merge would cut off from `root` |
| [remains](remains.md) | Merging as if nothing had been collected |
| [commit-stamps](commit-stamps.md) | Why copies keep the stamps of commits, and pruning leaves a trace of the last |
| [global-snapshots](global-snapshots.md) | Merge bases across clusters and restores |
| [sync](sync.md) | Chunks as key ranges, and hashes as sums |
| [own-layer-hashes](own-layer-hashes.md) | Syncing a fork without looking up its parent |
| [backup-chains](backup-chains.md) | Backups that restore to exactly their own state |

## Clients and tools

| Entry | Subject |
| --- | --- |
| [client-failover](client-failover.md) | How a client survives its node |
| [client-cost](client-cost.md) | What a call costs the Java client |
| [frames](frames.md) | pandas frames, and many commits from one Python thread |
| [python-night](python-night.md) | Frames that cost what a fork has changed, and routing in Python |
| [python-exit](python-exit.md) | Finishing pipelined commits when Python exits |
| [corrected-tables](corrected-tables.md) | An import as the difference between its rows and the branch |
| [import](import.md) | An import with hashed keys and a checkpoint. *Replaced* |
| [console](console.md) | The web console's calls, latencies and drawing |
| [start-up](start-up.md) | Starting the command line sooner |

## Testing

| Entry | Subject |
| --- | --- |
| [simulation](simulation.md) | The seeded simulation, what it found, and the bugs planted in it |
| [fault-harness](fault-harness.md) | Judging the histories of real processes |
| [promise-check](promise-check.md) | The independent check of the promises, and what it found |
| [changed-tests](changed-tests.md) | Every test that was changed, and whether it stayed as strict |
| [libraries](libraries.md) | Our code, read against the source of its libraries |

## Measurements

| Entry | Subject |
| --- | --- |
| [roofline](roofline.md) | What a commit of the night costs, beside the hardware's limits |
| [measuring](measuring.md) | How the benchmark measures, and finds the highest rate |
| [past-performance](past-performance.md) | The figures of 0.1.0 and 0.2.0 on one machine, beside PostgreSQL's |
| [past-scale](past-scale.md) | The figures of 0.1.0 on up to 1,000 nodes |
| [scale](scale.md) | What broke in those runs, and how it was mended |
| [speed](speed.md) | The first profiles of the night. *Replaced* |
| [baseline](baseline.md) | The first commit that ran the whole night |
