# Loading by files

Imports into an empty branch and the benchmark's loader use it. Restores and first mirrors [do not](#what-stands-in-the-way). A first version was left out of the product with a list of 20 gaps;
it is commit 3d6427bc, and [what a second look found](#what-the-second-look-found) says what was wrong with it.

[Who owns the end of a load](ending-a-load.md) has what changed after 0.6.0: the lease, the rights, and the repair after a seal.

## The problem

Every byte of an import went through transactions, the log and the write buffer. That took 182 to 640 core-seconds a GB, and wrote each byte 7 to 10 times.
From unordered files each commit of links prepares on nearly every shard. A prototype that only builds the store's tables and copies them three times takes 19 to 23.
An import was not atomic either: a bad link was found after the entities had been written. The targets are 45 core-seconds and 2.2 GB written for a GB,
and 35 core-seconds for a million small records, on 256 and on 4,096 shards.

## The design

A *load* fills a branch that holds nothing but root, in the branch's own layer and at one stamp. A *run* is one shard's share of one call's rows.

| Step | Who | What happens |
| --- | --- | --- |
| Spool | `LoadSpool`, in the client | Deals rows into 1,024 ranges of hashes, a link once for each end. It sorts nothing, and holds 64 KiB of each range. Each full block names the one before it, so no index grows. Blocks beyond an eighth of the heap go to a temporary file, compressed |
| Open | `LoadDriver`, on the catalog's leader | Asks whether the layer is empty, holds it on every shard, and chooses the stamp as a large merge does. Each leader looks again before it logs the opening. From here on the layer takes no commits and is read only below the stamp |
| Add | `RunEncoder` and `RunSender`, on any gateway | Turns up to 16 MiB of rows into sorted records, with content compressed once, and offers them to the replicas' nodes |
| Store | `Deposits`, on each node | Fetches four offers at a time, not counting those of a silent gateway, writes each as one [parcel](content-packs.md), adopts it at once, and marks its runs as stored. The rows are in the store, above every stamp that may be read |
| Name | The shard's leader | Once a majority has a run on disk, logs its id and range. That is all that the log carries |
| Seal | `LoadService` | Each voter fetches the named runs that it lacks (`RunRepair`). Once the leader and a majority have all, it logs the seal. Each voter then scans its records, and their digests must agree |
| Decide | `LoadDriver` | The counts must be the client's, each link's ends must have headers, and the hashes of outgoing and incoming links must cancel out. One change of the catalog commits |
| Show, or undo | Each shard | Lifts the hold, journals one commit of unlisted keys, and drops its caches and lists. Or it clears all but root's own records |

Six rules carry the safety, and none rests on a timer.

- **Rows enter a store only while the replica there has the load open.** A replica closes before it applies a seal, an undoing, a split or a deletion, and before a snapshot replaces it. So a late call cannot bring rows back.
- **A run's mark is written after its rows, and lies in the shard's own state.** A snapshot copies both, and a split gives the marks to both halves.
- **A replica that lacks a run stops in front of the seal** (`StateMachine.canApply`). It keeps its state, its log and its vote, and fetches a snapshot from beyond that entry. Only a revival applies the entry regardless.
- **Only a shard that was found empty under the hold is opened, and only an open one is erased.** A commit that slips in before the hold so survives the refusal. A large merge and a load refuse each other's hold.
- **A shard that has shown a load overrules the catalog.** Every undoing first asks all shards. If one has shown it, the others are told to, and one that cannot quarantines the branch. A shard that has never heard of it is found by `TornCommits`, like one that lacks a large merge.
- **A leader reports a hold that the catalog does not have** (`StrayLoads`), and the driver ends it by the rule above. So no revival or rollback leaves a branch held.

Clients only change the load's row in the catalog and wait, so 600 parts cause one round over the shards. A round keeps its answers when a split interrupts it.
A majority waits 5 s for the third replica, once; a node that has missed that is not awaited until it has stored something.

**Resuming.** A part sends its ranges in up to 64 slices, and marks each in the ledger. Which rows a slice has depends only on the rows, so a part that comes back reads its files again and skips what it has sent.
Parts that wait keep the load open. A load that hears nothing for 30 minutes is undone, and the parts then begin another. A whole import starts over, since its plan needs a strong read of the branch.

**What the hold costs.** Strong reads, forks, merges and syncs of the branch wait. A backup takes it as it was below the stamp, unless it is the only branch in the backup. The shards' safe stamp stands still, and with it the cluster's horizon, so nothing is pruned and nothing needs a pin.

## What the second look found

The first version's tests had never failed, and its list of gaps did not have the first three of these. They were found by reading.

| Fault | Now | Test |
| --- | --- | --- |
| Caches were dropped only if the shard's highest stamp of a load rose. Of two loads on one shard, the one that opened first and ended last left stale rows and index lists | Dropped whenever a load ends | `twoLoadsOnOneShardEndInTheOtherOrder` |
| A load refused a merge's hold, but a merge did not refuse a load's. Only the merge's own reads kept its pieces from being erased by an undoing | The leader refuses it | `largeMergeAndLoadNeverBothWrite` |
| A catalog that was put back to the check would undo the sealed shards and leave those that had shown the load: half a load, with no sign | The fifth rule | `LoadRecoveryTest` |
| Found later, by an independent test: a fork looked empty while its parent's load or large merge had yet to store rows below the fork point. Loading it then mixed two entities of one id | Such a parent counts as in use | `forkIsNotEmptyWhile…`, which failed first |
| A replica that lacked a run erased its whole state, with the shard's other branches | The third rule | `replicaThatLacksRowsKeeps…` |
| After a load longer than retention, unlinked entities were collected at once | `Branch.loaded_at` makes them young. It counts by the swept branch's retention: by that of the loaded one, the benchmark's long retention on `main` would have stopped all sweeps of its forks | `loadThatOutlastsRetention…`, which fails without it |
| Rows were pushed, so any number of gateways could fill a node's heap, and overtaken calls were in no account | Nodes fetch; an offer ends with its call | Real processes in 512 MiB |
| The client listed every block, a thousandth of the input | Blocks are chained | `LoadSpoolTest` |
| An undoing scanned root's position on the lane | Three ranges are cleared | `badRowIsNamed…` |
| A cell with two ends lost the advice `--split-ends` | The parts look for the cell's ids in their files | `PartsLikeWholeTest` |

One bug was planted by accident. The simulation's wrapper of state machines did not pass `canApply` on, so replicas applied seals without their rows. Three tests failed on it, one on every seed.

## Options that were not taken

These were reasoned about, not built.

| Option | Why not |
| --- | --- |
| A hidden layer that takes the branch's name at the end, as a restore does | It needs no hold, which is its great merit. But the branch gets a new id and new shards: `main`'s 4,096 would idle, and handles, tags and forks would have to follow as after a rebase |
| Choose the stamp at the end | Stamps are in the keys. It needs a tier that overrides them, like Pebble's synthetic suffix. **This is the way to be rid of the long hold** |
| Serve reads above the stamp as empty until the end | A fork or a sync at such a stamp would later take the load for something that it has seen |
| Let syncs take the branch below the stamp, as backups do | An export's `--since` is one stamp for all its branches, and would skip the load |
| Adopt the parcel when its entry is applied | A parcel is adopted whole, so it would be one for each shard and call. Each costs two flushes and a tier |
| Make a missing run stop a replica at once | The majority that has the rows need not be the one that has the entry, and after a rolling restart no replica has all |
| Charge arriving rows to the heap's budget | A node is a gateway too, and its calls would hold the memory that they wait for |
| Shuffle to the leaders, which spill and sort | The spill must be replicated or sent again, and content is written twice on the nodes |
| No spool in the client | 64 MiB of unordered rows are 16 KiB for each of 4,096 shards, and an entry for each |

## Figures

Three fresh nodes and the commands on ten cores with priority, on a busy machine. **Each figure is one run.** Core-seconds and writes are those of nodes and commands, with their compilers, until the nodes are idle again.

The benchmark's loader, with 400,000 entities of 7.5 KB and three links each, half zeros. The two builds differ only in the loader, and ran in turn. The figures include a short mix and its checks.

| Shards | Seconds, commits → files | Core-seconds a GB | GB written a GB |
| --- | --- | --- | --- |
| 256 | 27.8 → **19.6** | 85 → **55** | 4.2 → **2.0** |
| 4,096 | 43.2 → **33.5** | 126 → **103** | 4.5 → **2.2** |

**Across machines,** a tenth of the whole test loaded 30 GB into 100 nodes on 20 machines in **68 s**, where commits had taken 101 and 82 s on earlier days. No replica missed a row.
For the first 12 s the generators only listed their rows. After that they sent 650 MB/s with 32 calls under way, while the hosts used 38 of 80 cores and the generators 1.2 of 4, so the calls' latency was the limit.
The loader now has up to 14 calls a generator at that size, and lists its next rows meanwhile. Neither change has been timed.

`import` of 200,000 such entities from JSON Lines. "Before" is commit adb76b52 on another day, before content had packs, so the difference is not this change's alone.

| Way | Shards | Core-seconds a GB | GB written a GB |
| --- | --- | --- | --- |
| In 2 parts | 256 | 187 → **111** | 7.0 → **2.2** |
| | 4,096, under a profiler | 640 → **176** | 8.3 → **2.4** |
| Whole | 256 | **112** | **4.5** |
| Target | both | 45 | 2.2 |

So the target for writes is about met, except by a whole import, whose staging and plan write 2.5 GB a GB. **Every target for processor time is missed.** A million small records (500,000 entities of 300 B with their links, on 256 shards) take 47 core-seconds by the loader and 67 in parts, against 35.
A restore of the 1.5 GB, which still goes through the log, takes 71 core-seconds and writes 4.0 GB for a GB.

**Where it goes.** At this size most is fixed cost. On one of three nodes with 4,096 shards, a profile had 68 core-seconds: 29 in the compilers, 7 in garbage collection, and 22 on lanes, largely for placement's rounds, heartbeats and reports of 4,096 replicas.
Encoding, storing and tallying the rows took 6.4, and merges 0.8. The two commands had 64: 22 in the compilers, 11 for the survey of types, 13 for the second reading with its checks and the spool, and 2 for sending. Jackson's scan of strings is 12 of those 24.
On 256 shards the loader took 113 core-seconds for 1.5 GB and 166 for 3 GB, half an hour apart. That suggests 35 a GB at the margin, from one run of each.

**Moving tables, by itself.** Each call arrives as a tier, and merges rewrote them although they overlapped nothing. Now a piece of a 32nd of a table or more moves down as it is, if no other tier has a key in its range.
For 500,000 small entities on 256 shards the merges' writes fell from 1,327 MB to under 1. The large graph's pieces are too small to move, so its 320 MB of tables still cost 1,060 MB of merges.

**Keeping the first blocks in memory, by itself,** took the parts' own writes from 0.5 GB a GB to 0.15 at this size. At terabytes it gains nothing, and parts write 2.6.

**A wrong guess:** that the nodes' work on rows would decide the result. It is a tenth of it.

## Tests

A third of the seeds of `LoadByFilesTest` use real stores. Most compare the digest, the graph and all replicas with a twin that got one commit.

| Test | What it does | Seeds that pass |
| --- | --- | --- |
| `outlastsFaultsAtAnyStep` | Up to six of: a crash, a power cut of one node or all, a pause, a full disk, a split, a move. A reader sees all or nothing | 200 |
| `refusedLoadLeavesNothingWhateverFails` | The same with a link to nothing. No store keeps a row | 200 |
| Three more | A disk is lost midway; a commit races the hold; a large merge does | 200 each |
| `LoadRecoveryTest` | Nodes are put back to different moments of a load; a survivor that missed part of it is revived. The branch has all, nothing or a quarantine, and takes commits again | 200 each |
| `badRowIsNamedAndLeavesNothing` | A missing end, or a repeated id | 100 |
| The rest | Index answers, the log, a later merge, collection and a restore; replicas that each miss rows; backups and syncs meanwhile; a deleted branch | 20 |
| `ImportByFilesTest` | A real node: a whole import is stopped and run again; parts begin anew after `--abandon` | |

On real processes, once each, with nodes in 512 MiB and commands in 384: five imports of 450 MB lost a node or its disk while they sent. All gave the digest of 0.5.0's import, and `check` found nothing; in three a replica stopped at the seal and took a snapshot.
A sixth timed out before it had opened a load, on a starved machine. A part of 1.5 GB was killed at 940 MB, and sent only its second half again. One whose temporary file could not grow committed its rows.
During a rolling upgrade from 0.4.1, imports committed until `upgrade finish` and then loaded, all with one digest. Three generators loaded eight nodes that were stopped in turn for up to 2.5 s.

## What stands in the way

1. **Restores and first mirrors still write through the log.** The load's protocol does not fit them as it is. A mirror's run reads hubs' records back for their hashes while chunks still arrive, so every replica must be whole after each chunk, not only at a seal.
   And a chunk's receipt vouches for it across restarts and rollbacks, where a load is judged once. A likelier design sends a chunk by parcel only if all replicas take it, and else by the log. `canApply` would then cover old disks and new members. Chunks would have to be joined, since a parcel costs two flushes.
2. **So nothing is deleted.** Imports still commit if they have under 50,000 rows, keep an existing entity, have lone ends, skip a link, lack scratch space, or go to a branch with a past.
3. **A row that two parts both have** is refused by the count alone, without its file and line, as it was by commits. Repeats within one call, and missing ends, are named.
4. **Rows of a call that was never named** may stay on a voter that is down at the seal. They differ from the others' only if a client sends different rows under one job, which the import's checksums rule out. Voters that answer are compared.
5. **A call that is sent again stores its content again**, until that pack is repacked.
6. **Nothing slows a load if merges fall behind.** The largest run had 3 GB.
7. **The survey reads JSON Lines a second time**, though an export needs none.
8. **The campaign's random workloads have no loads**, since their branches are never empty.
