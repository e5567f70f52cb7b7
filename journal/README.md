# The journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and why the choice fell as it did.
An entry describes the code of its time, and says at its top if its design has since been replaced. The [manual](../README.md#manual) describes today's product,
and its [glossary](../docs/design/architecture.md#glossary) explains the words. [Corner cases](corner-cases/README.md) has details that the manual leaves out. "The customer" is the laboratory whose [night](../docs/reference/performance.md#the-night) the store is built for.

## Transactions

| Entry | Subject |
| --- | --- |
| [commit-protocol](design/commit-protocol.md) | Eight mechanisms that the commit protocol does without |
| [layer-placement](design/layer-placement.md) | Why a fork starts on one shard, and is not spread over all |
| [lock-table](design/lock-table.md) | One table for readers' leases and commits' locks |
| [contention](design/contention.md) | Strong transactions that take turns at hot entities. *Replaced* |
| [conditions](design/conditions.md) | `require` and `add` on the leader, by the escrow method |
| [staged-commits](design/staged-commits.md) | Commits larger than memory, and limiting an entity's size without a read |
| [stuck-and-wide-commits](design/stuck-and-wide-commits.md) | Commits that meet a stuck shard, or have thousands |
| [shared-leases](design/shared-leases.md) | Sharing a hot entity among its readers |
| [stamps-on-demand](design/stamps-on-demand.md) | Who pays for a strong snapshot's stamp: the program that looks at it |
| [witnesses](design/witnesses.md) | A strong stamp in four calls, however many shards, without a timer |
| [fork-rounds](design/fork-rounds.md) | Forks of thousands of shards with one call to each node, and no log entry |
| [hot-entity-turn](design/hot-entity-turn.md) | From six round trips to four for each transaction on one busy entity |
| [freshness](design/freshness.md) | When a weak snapshot may be stale |
| [reads-and-later-edits](design/reads-and-later-edits.md) | Which of its transaction's edits a read of several pages sees |
| [indexes](design/indexes.md) | Indexes are supersets in memory |
| [tables](design/tables.md) | Scans and walks run on tables |
| [columns-across-branches](design/columns-across-branches.md) | Scans as Arrow batches, aggregates over many branches, and Parquet out |
| [bolt](design/bolt.md) | Bolt is a translator on the node |
| [queries](design/queries.md) | How Cypher is parsed, planned and run inside a transaction |
| [names-in-queries](design/names-in-queries.md) | Why one pass resolves all names |

## The request path

| Entry | Subject |
| --- | --- |
| [fibers](design/fibers.md) | Continuations on event loops, against futures and virtual threads |
| [lanes-and-pages](design/lanes-and-pages.md) | Packed pages of records, and serving a request on one thread |
| [sockets-on-lanes](design/sockets-on-lanes.md) | Reading and writing sockets on the thread that does the work |
| [lean-path](design/lean-path.md) | Reads and commits as plain steps on one lane, and a write set that is packed once |
| [pace](design/pace.md) | When a lane gathers its work: clients say whether they wait |
| [fewer-events](design/fewer-events.md) | Fewer wake-ups, packets and syncs |
| [reply-bursts](design/reply-bursts.md) | A packed leader's replies, and what else its lane pays for |
| [short-waits](design/short-waits.md) | A beat of 4 ms, no held reads, and a lane that wakes for its log |
| [once-a-beat](design/once-a-beat.md) | Where leaders, followers and holders spend their time; requests that wait for the tick |
| [alert-lanes](design/alert-lanes.md) | Lanes that do not rest while strong transactions take turns; what a longer beat and an early entry gain |
| [quiet-nodes](design/quiet-nodes.md) | What a node that only holds `main` costs: its events, and the price of each |
| [heartbeat-promises](design/heartbeat-promises.md) | Its second round: stamps that move without entries, huge pages, compilers, remark pauses, and what a mark costs |
| [commit-attempts](design/commit-attempts.md) | One loop for a commit's attempts, and which queues act |
| [batching](design/batching.md) | Finding out by trial whether batching pays. *Replaced* |
| [inherited-reads](design/inherited-reads.md) | Caching what forks inherit, and reading it ahead |
| [point-reads](design/point-reads.md) | Point reads of what forks inherit |
| [image](design/image.md) | The image of a parent's links |
| [entity-image](design/entity-image.md) | The image of entities, and the roster |
| [long-entities](design/long-entities.md) | Sending only the changes to a long list of links |
| [flat-sessions](design/flat-sessions.md) | Sessions as flat frames |
| [flat-work](design/flat-work.md) | Flat Raft packets, and other work taken from a commit |
| [direct-path](design/direct-path.md) | A way through the gateway without a fiber |
| [thin-sockets](design/thin-sockets.md) | Sockets between nodes without a pipeline |
| [compiler](design/compiler.md) | What the JIT compiler costs a small node |
| [cold-nodes](design/cold-nodes.md) | Warming a new JVM before it leads busy shards |
| [first-seconds](design/first-seconds.md) | Connections and compiled code in a night's first seconds |
| [image-before-the-night](design/image-before-the-night.md) | Preparing an image, its keeper's successor, late holders, and a roster with gaps |
| [depth-first-image](design/depth-first-image.md) | Keeping a walk within few parts |
| [in-place](design/in-place.md) | Rows in place, flat entries and less merging |

## Overload and memory

| Entry | Subject |
| --- | --- |
| [overload](design/overload.md) | Keeping one leader's overload from spreading |
| [fair-lanes](design/fair-lanes.md) | Sharing a lane between users |
| [containment](design/containment.md) | Trouble stays where it began |
| [lane-steps](design/lane-steps.md) | Bounding the records that one step of a lane handles |
| [heap-budget](design/heap-budget.md) | One memory budget for all requests |
| [outside-the-budget](design/outside-the-budget.md) | Finding memory that no budget counts |
| [request-memory](design/request-memory.md) | Messages that are small on the wire and large in memory |
| [large-commits](design/large-commits.md) | Booking room for a large commit on its replicas |
| [client-backlog](design/client-backlog.md) | The queue of an overload stands in the client |
| [client-shard-gate](design/client-shard-gate.md) | The client keeps a lost shard's calls back |
| [counting-at-the-doors](design/counting-at-the-doors.md) | Counting memory at the doors |

## Replication

| Entry | Subject |
| --- | --- |
| [consensus](design/consensus.md) | Replacing the Raft library by a step function |
| [checking-consensus](design/checking-consensus.md) | Simulation, exhaustive search and planted bugs for that consensus |
| [joint-consensus](design/joint-consensus.md) | How one voter replaces another, so that a group never has only two |
| [vouching](design/vouching.md) | How a member may vote after a start, and how members change |
| [old-disks](design/old-disks.md) | Noticing a disk that was restored from an old copy |
| [boots](design/boots.md) | Waiting for every voter after a boot |
| [snapshots](design/snapshots.md) | Sending a shard's state to a new replica |
| [revival](design/revival.md) | Starting a shard again from its last replica |
| [failover](design/failover.md) | Committing again within 2 s of a node's loss |
| [shared-log](design/shared-log.md) | One write-ahead log for all groups of a node |
| [entry-cost](design/entry-cost.md) | What a log entry cost under the Raft library. *Replaced* |
| [takeover](design/takeover.md) | Replacing a silent leader within some round trips |
| [thrift](design/thrift.md) | What an entry costs in a quiet group, and for clients that wait |
| [rest](design/rest.md) | How idle shards move their stamps on without entries |
| [late-answers](design/late-answers.md) | That library's leaders on a starved host. *Replaced* |

## Storage

| Entry | Subject |
| --- | --- |
| [record-tables](design/record-tables.md) | Keeping the graph's records in tables of our own |
| [content-packs](design/content-packs.md) | Content in files by shard, and snapshots that are written once |
| [files-and-arrays](design/files-and-arrays.md) | Files of any size and Zarr stores as chunks, and their rule in merges |
| [loading-by-files](design/loading-by-files.md) | Filling an empty branch without the log, at one stamp |
| [index-cache](design/index-cache.md) | Keeping the tables' indexes where the kernel cannot take them |
| [store](design/store.md) | RocksDB without its own log, and repacking content |
| [store-upkeep](design/store-upkeep.md) | Back-pressure, paced compactions and faster repair |
| [row-cache](design/row-cache.md) | One cache of rows, outside the heap |
| [damage-and-full-disks](design/damage-and-full-disks.md) | Scrubbing, repairing single replicas, and a reserve of disk space |
| [starting-afresh](design/starting-afresh.md) | How a node gives up its data and refills without an operator |

## The cluster

| Entry | Subject |
| --- | --- |
| [catalog](design/catalog.md) | Guarded updates on each node's copy of the catalog |
| [catalog-changes](design/catalog-changes.md) | Making each change to the catalog act once |
| [steward](design/steward.md) | Founding a cluster, and moving and splitting its shards |
| [relief](design/relief.md) | When and how an overloaded lane is relieved |
| [slow-leaders](design/slow-leaders.md) | A leader that finds by itself that it is slow, and placing leaders on quiet machines |
| [cold-successors](design/cold-successors.md) | What a cold successor costs |
| [hot-forks](design/hot-forks.md) | How a hot fork gets its lanes in one plan |
| [rolling-upgrades](design/rolling-upgrades.md) | Rolling upgrades rest on one number |
| [oldest-release](design/oldest-release.md) | Which gates for releases before 0.4.1 could go, and how such a node is refused |
| [rule-owners](design/rule-owners.md) | One owner each for a branch's state, readable stamps and dependent time limits |
| [usage-and-quotas](design/usage-and-quotas.md) | Usage is counted where requests arrive |
| [packing](design/packing.md) | Packing forks on few leaders, and copysets |
| [branch-identity](design/branch-identity.md) | Why a handle never meets another branch |
| [deleted-names](design/deleted-names.md) | Who may say that a branch lives |
| [branch-ids](design/branch-ids.md) | Branch ids that splits do not use up |
| [unseen-time](design/unseen-time.md) | Why stops and leaps of the clock age nothing |
| [clock-eras](design/clock-eras.md) | The age of a weak read after the clock was set back |
| [who-and-how-much](design/who-and-how-much.md) | Commits' authors, branches' usage, and the last day's trouble |
| [commit-lease](design/commit-lease.md) | Stopping the commits of nodes that are cut off from the catalog |
| [revocation](design/revocation.md) | Revoking a token across a partition |
| [one-way-to-go-on](design/one-way-to-go-on.md) | One way for a group to go on after it may have lost entries |

## Collection

| Entry | Subject |
| --- | --- |
| [mark](design/mark.md) | One traversal for all branches |
| [mark-on-many-nodes](design/mark-on-many-nodes.md) | The mark on many nodes |
| [sweep-on-many-nodes](design/sweep-on-many-nodes.md) | The sweep on many nodes |
| [branch-retention](design/branch-retention.md) | A branch's own retention is a second horizon |
| [sweep](design/sweep.md) | Removing garbage in a strong transaction |
| [pruning](design/pruning.md) | Removing old versions through the log |
| [incremental-collection](design/incremental-collection.md) | Marks and pruning that read only what has changed |
| [background-work](design/background-work.md) | What collection costs the commits, and how it is paced |
| [quiet-background](design/quiet-background.md) | Marking, pruning and feeding the catalog less often |
| [pacer](design/pacer.md) | One share for all of a node's background work, by what it costs the clients |
| [dead-nodes](design/dead-nodes.md) | Collection without a node that stays away |
| [passes-among-slow-nodes](design/passes-among-slow-nodes.md) | Why no pass ended on 1,000 nodes, and what an empty one costs |
| [kept-entities](design/kept-entities.md) | Entities that are roots of their own |

## Merge, sync and backup

| Entry | Subject |
| --- | --- |
| [differences](design/differences.md) | One way to find what differs between two snapshots |
| [merge](design/merge.md) | A merge of any size as one commit, and finding its base |
| [merge-and-collection](design/merge-and-collection.md) | Finding what a merge would cut off from `root` |
| [remains](design/remains.md) | Merging as if nothing had been collected |
| [named-sweeps](design/named-sweeps.md) | Telling pruned remains from a deletion |
| [commit-stamps](design/commit-stamps.md) | Why copies keep the stamps of commits, and pruning leaves a trace of the last |
| [global-snapshots](design/global-snapshots.md) | Merge bases across clusters and restores |
| [commit-log](design/commit-log.md) | The log of commits is read from the shards' journals |
| [undo-and-rebase](design/undo-and-rebase.md) | Undo, pick and rebase are kinds of merge |
| [labels](design/labels.md) | Labels are catalog rows that wake nobody |
| [review](design/review.md) | Merging what was reviewed, and naming its authors |
| [rules](design/rules.md) | Rules are judged on a merge's result, in turns |
| [timelines](design/timelines.md) | Telling a cluster's histories apart |
| [sync](design/sync.md) | Chunks as key ranges, and hashes as sums |
| [carrying](design/carrying.md) | Bulk jobs: the nodes carry the chunks |
| [sync-through-crashes](design/sync-through-crashes.md) | A queue for each of the partner's nodes, and a compressed log |
| [sync-queue-and-restarts](design/sync-queue-and-restarts.md) | A window that knows the deadline, the serial steps of a partner, and a quicker restart |
| [sync-reserve](design/sync-reserve.md) | Where a full-size sync spends its time, and why its last mirrors go to the nodes that are free |
| [own-layer-hashes](design/own-layer-hashes.md) | Syncing a fork without looking up its parent |
| [backup-repository](design/backup-repository.md) | A repository of backups, and pruning mirrors |
| [backup-chains](design/backup-chains.md) | Backups that restore to exactly their own state |
| [review-by-the-merges-code](design/review-by-the-merges-code.md) | The review is read by the merge's code |

## Clients and tools

| Entry | Subject |
| --- | --- |
| [client-failover](design/client-failover.md) | How a client survives its node |
| [client-cost](design/client-cost.md) | What a call costs the Java client |
| [frames](design/frames.md) | pandas frames, and many commits from one Python thread |
| [python-night](design/python-night.md) | Frames that cost what a fork has changed, and routing in Python |
| [python-socket](design/python-socket.md) | The Python client on a socket of its own |
| [python-exit](design/python-exit.md) | Finishing pipelined commits when Python exits |
| [corrected-tables](design/corrected-tables.md) | An import as the difference between its rows and the branch |
| [link-origins](design/link-origins.md) | A link stores the tables that list it |
| [import](design/import.md) | An import with hashed keys and a checkpoint. *Replaced* |
| [import-and-export-in-parts](design/import-and-export-in-parts.md) | Import and export in parts |
| [console](design/console.md) | The web console's calls, latencies and drawing |
| [usage-history](design/usage-history.md) | Usage and slow requests that outlast a restart |
| [start-up](design/start-up.md) | Starting the command line sooner |
| [constructors](design/constructors.md) | What a class is given, and one mechanism for each job |
| [dates](design/dates.md) | Dates exist only within a query |
| [ending-a-load](design/ending-a-load.md) | Who owns the end of a load |
| [whole-files](design/whole-files.md) | Keeping files whole under every writer |

## Testing

| Entry | Subject |
| --- | --- |
| [simulation](design/simulation.md) | The seeded simulation, what it found, and the bugs planted in it |
| [random-sources](design/random-sources.md) | Why one more message no longer changes a seed's workload and faults |
| [test-schedule](design/test-schedule.md) | Where the tests' time goes, and how they are scheduled |
| [fresh-seeds](measurements/fresh-seeds.md) | The simulation on seeds that no fix had seen |
| [fault-harness](design/fault-harness.md) | Judging the histories of real processes |
| [disturbed-benchmark](design/disturbed-benchmark.md) | The benchmark under disturbances, and with scenarios that wait |
| [promise-check](measurements/promise-check.md) | The independent check of the promises, and what it found |
| [changed-tests](measurements/changed-tests.md) | Every test that was changed, and whether it stayed as strict |
| [narrowed-promises](measurements/narrowed-promises.md) | Which of the limits in the manual were silent bugs |
| [revival-tests](measurements/revival-tests.md) | The same for the tests of the second design of `revive` |
| [libraries](design/libraries.md) | Our code, read against the source of its libraries |
| [store-in-the-simulation](design/store-in-the-simulation.md) | The real store in the simulation |
| [job-gates](design/job-gates.md) | Gates that a stuck job cannot block |
| [whole-test](design/whole-test.md) | Making the whole test runnable |
| [test-rig](design/test-rig.md) | Generators that do not set the result, and phases that overlap |

## Measurements

| Entry | Subject |
| --- | --- |
| [roofline](measurements/roofline.md) | What a commit of the night costs, beside the hardware's limits |
| [mark-beside-the-night](measurements/mark-beside-the-night.md) | Why a mark that removes nothing is felt, and what should change |
| [measuring](measurements/measuring.md) | How the benchmark measures, and finds the highest rate |
| [cost-of-the-fixes](measurements/cost-of-the-fixes.md) | What the bug fixes cost, without faults and with a node killed |
| [night-across-machines](measurements/night-across-machines.md) | The night across machines, with budgets for peers |
| [whole-test-full](measurements/whole-test-full.md) | The whole test on 1,000 nodes: where the time goes, and what gave way |
| [hour-on-large-data](measurements/hour-on-large-data.md) | An hour of the night on five times the memory, and the bytes for planning |
| [sync-at-full-size](measurements/sync-at-full-size.md) | Why the sync through crashes became slower with more calls under way, and what should change |
| [whole-test-tenth](measurements/whole-test-tenth.md) | A tenth of the whole test across machines, and what gave way |
| [night-by-role](measurements/night-by-role.md) | The night's cost, by role and stage |
| [cost-elsewhere](measurements/cost-elsewhere.md) | What the night's gains cost other work |
| [cost-of-stored-facts](measurements/cost-of-stored-facts.md) | What the fixes of 0.4.0 cost the night on 18 nodes |
| [queries](measurements/queries.md) | What queries cost in each client, beside the older calls |
| [past-performance](measurements/past-performance.md) | The figures of 0.1.0 and 0.2.0 on one machine, beside PostgreSQL's |
| [performance-0.4.0](measurements/performance-0.4.0.md) | The figures of 0.4.0 on one machine, and its aims |
| [performance-0.7.0](measurements/performance-0.7.0.md) | Every run of 0.7.0 beside 0.4.1 and PostgreSQL on one machine |
| [past-scale](measurements/past-scale.md) | The figures of 0.1.0 on up to 1,000 nodes |
| [scale](measurements/scale.md) | What broke in those runs, and how it was mended |
| [speed](measurements/speed.md) | The first profiles of the night. *Replaced* |
| [baseline](measurements/baseline.md) | The first commit that ran the whole night |
| [request-path](measurements/request-path.md) | The rebuilt request path, and what is left |
| [bulk-jobs](measurements/bulk-jobs.md) | Loading, saving, collecting and repairing: where each aim stands |
| [tail-at-full-size](measurements/tail-at-full-size.md) | What the slowest requests waited for on 1,000 nodes, and why leaders changed |
| [tail-of-the-fourth-run](measurements/tail-of-the-fourth-run.md) | Three bursts of refusals on 1,000 nodes, and passes whose workers slowed the hottest leaders |
| [sweep-at-full-size](measurements/sweep-at-full-size.md) | Why a pass took 285 s on 1,000 nodes: two failures that each cost a mark, and the fixes |
| [first-minute-at-full-size](measurements/first-minute-at-full-size.md) | Why the third run on 1,000 nodes refused 1.7 million operations, what sets its calm p99, and the fixes in order |
| [first-reading](measurements/first-reading.md) | What stopped a new reader of the architecture page, and what the shortened manual had lost |
| [eased-tests](measurements/eased-tests.md) | Fault tests that had been eased |
| [tests-that-failed-by-chance](measurements/tests-that-failed-by-chance.md) | Tests that failed by chance |

## Bugs

Each says who found it, how it showed, its cause, its fix with the cost, and its test. [Known issues](../docs/reference/known-issues.md) lists those that are open, and [releases](bugs/releases.md) all that earlier releases fixed.

| Area | Subject |
| --- | --- |
| [import](bugs/import/README.md) | Import and export of tables |
| [files](bugs/files/README.md) | Files and arrays |
| [clients](bugs/clients/README.md) | The Python and Java clients |
| [commands](bugs/commands/README.md) | The command line and the ports |
| [merge](bugs/merge/README.md) | Merge |
| [sync](bugs/sync/README.md) | Sync and backup |
| [recovery](bugs/recovery/README.md) | Revival of shards and of the catalog |
| [disks](bugs/disks/README.md) | Old, full and damaged disks |
| [overload](bugs/overload/README.md) | Overload and memory |
| [collection](bugs/collection/README.md) | Collection |
| [branches](bugs/branches/README.md) | Branches, tags and rights |
| [transactions](bugs/transactions/README.md) | Transactions, snapshots and time |
| [replication](bugs/replication/README.md) | Replication and the network |
| [queries](bugs/queries/README.md) | Cypher queries |
| [console](bugs/console/README.md) | The web console |
