# Loading by files

**Not released.** The code is on the branch `keep/load`, at commit 3d6427bc. It works from end to end for imports and for the benchmark's loader. It misses its targets,
and [what it lacks](#what-it-lacks) must be done first.

## The problem

Every byte of an import went through transactions, the log and the write buffer. That took 182 to 640 core-seconds a GB, and wrote each byte 7 to 10 times.
From unordered files each commit of links prepares on nearly every shard. A prototype that only builds the store's tables and copies them three times takes 19 to 23.
An import was not atomic either: a bad link was found after the entities had been written. The targets are 45 core-seconds and 2.2 GB written for a GB,
and 35 core-seconds for a million small records, on 256 and on 4,096 shards.

## The design

A *load* fills a branch that holds nothing but root, in the branch's own layer and at one stamp. A *run* is one shard's share of one call's rows.

| Step | Who | What happens |
| --- | --- | --- |
| Spool | `LoadSpool`, in the client | Deals rows into 1,024 ranges of hashes, a link once for each end. It sorts nothing, and holds 64 KiB of each range. Full blocks go to a temporary file, compressed |
| Open | `LoadDriver`, on the catalog's leader | Asks whether the layer is empty, holds it on every shard, and chooses the stamp as a large merge does. Each leader then looks again. From here on the layer takes no commits and is read only below the stamp |
| Add | `RunEncoder` and `RunSender`, on any gateway | Turns up to 16 MiB of rows into sorted records, with content compressed once, and sends each node one call for all its replicas |
| Store | `Deposits`, on each node | Writes them as one [parcel](content-packs.md), adopts it at once, and marks each run as stored. The rows are in the store, above every stamp that may be read |
| Name | The shard's leader | Once a majority has a run on disk, logs its id and range. That is all that the log carries |
| Seal | `LoadService` | Each voter fetches the named runs that it lacks (`RunRepair`). Once the leader and a majority have all, it logs the seal. Each voter then scans its records, and their digests must agree |
| Decide | `LoadDriver` | The counts must be the client's, each link's ends must have headers, and the hashes of outgoing and incoming links must cancel out. One change of the catalog commits |
| Show, or undo | Each shard | Lifts the hold, journals one commit of unlisted keys, and drops its caches and lists. Or it clears the range, but for root's earlier versions |

Four rules carry the safety, and none rests on a timer.

- **Rows enter a store only while the replica there has the load open.** A replica closes before it applies a seal, an undoing, a split or a deletion, and before a snapshot replaces it.
  Closing blocks the lane only if that shard's rows are being adopted just then. So a late call cannot bring rows back after an undoing.
- **A run's mark is written after its rows, and lies in the shard's own state.** A snapshot copies both, and a split gives the marks to both halves. Each run has its own id,
  since with one id for a whole call a child would have inherited the mark of its parent's piece.
- **Lacking a run is harmless until the seal, and fatal to the replica at the seal.** It erases its state, keeps its log and votes, and fetches a snapshot, as after damage.
  That path existed only at a node's start, and now also runs live (`Applier.hasLostState`). The seal names the number of runs, so it does nothing if one more has come.
- **An undoing erases only if the catalog has recorded that every shard was empty.** A commit can slip in between the first look and the hold, and must survive the refusal.

Clients only change the load's row in the catalog and wait, so fifty parts cause one round over the shards, not fifty. A load that hears nothing for 30 minutes is undone.
A slow node holds nobody up: calls return with the majority, a node with eight calls unanswered is left out, and it fetches what it missed at the seal.

## Options that were not taken

These were reasoned about, not built.

| Option | Why not |
| --- | --- |
| A hidden layer that takes the branch's name at the end, as a restore does | It needs no hold, which is its great merit. But the branch gets a new id and new shards: `main`'s 4,096 would idle, and handles, tags and forks would have to follow as after a rebase |
| Adopt the parcel when its entry is applied | A parcel is adopted whole, so it would be one for each shard and call. Each costs two flushes and a tier. Applying would also have to wait for a worker |
| Make a missing run fatal at once | A node that is one call behind would need a snapshot. Worse, the majority that has the rows need not be the one that has the entry, and after a rolling restart no replica has all |
| Wait for all voters | Needs no change to the log, but one dead node of three stops the load, and an old disk still needs the fatal path |
| Use the large merge's `LayerHold` | A merge with a higher epoch replaces the hold, which would show half a load. The two holds are separate, and a load refuses a layer that a merge holds |
| Shuffle to the leaders, which spill and sort | The spill must be replicated or sent again, and content is written twice on the nodes |
| No spool in the client | 64 MiB of unordered rows are 16 KiB for each of 4,096 shards, and an entry for each |
| Choose the stamp at the end | Stamps are in the keys. It needs a tier that overrides them, like Pebble's synthetic suffix. **This is the way to be rid of the long hold** |

## Figures

Three fresh nodes on ten cores of a busy machine, mostly beside a second such run. **Each figure is one run.** Core-seconds and writes are those of nodes and commands, with the compilers.
The loader's include the benchmark's own short mix and checks, which passed. Large is 200,000 entities of 7.5 KB, half zeros. Small is 500,000 of 300 B. Each has three links, and a record is an entity or a link.

"Before" is the same program at commit adb76b52, on another day and before content had packs. So the differences are not those of this change alone, and the two commits have not been timed in turn.

| Way | Shards | Large: core-s a GB | GB written a GB | Small: core-s a million records | GB written a million |
| --- | --- | --- | --- | --- | --- |
| The benchmark's loader | 256 | 115 → **75** | 6.0 → **2.0** | 95 → **52** | 1.8 → **0.43** |
| | 4,096 | 187 → **137** | 6.6 → **2.2** | 133 → **88** | 2.0 → **0.51** |
| `import` in 2 parts | 256 | 187 → **101** | 7.0 → **2.6** | 168 → **77** | 2.5 → **1.2** |
| | 4,096 | 640 → **167** | 8.3 → **2.8** | not run | not run |
| `import`, before tables were moved | 256 | not run | not run | 170 → **97** | 2.8 → **1.8** |
| Target | both | 45 | 2.2 | 35 | |

So the loader meets the target for writes, and every target for processor time is missed, by 1.5 to 3.7 times. The logs took 11 to 14 MB on 256 shards, and 78 to 118 MB on 4,096.

Where the core-seconds went, for the large graph in two parts:

| | 256 shards | 4,096 |
| --- | --- | --- |
| The two commands | 65 | 64 |
| The nodes' compilers, and threads that ended during the run | 23 + 16 | 44 + 32 |
| Lanes | 20 | 63 |
| Workers: encoding, writing and scanning | 17 | 25 |
| Garbage collection, merges and the rest | 10 | 23 |

**Moving tables, by itself.** Each call arrives as a tier, and merges rewrote them although they overlapped nothing. Now a piece of a 32nd of a table or more moves down as it is, if no other tier has a key in its range.
For the loader's small graph on 256 shards the merges' writes fell from 1,327 MB to under 1, and all writes from 2,186 MB to 861. Two parts overlap, and fell only from 1,518 to 1,136.
The large graph's pieces are too small to move, so its 180 MB of tables still cost 500 MB of merges.

**A wrong guess:** that the nodes' work on rows would decide the result. It is a ninth of it. At this size the fresh processes' compilers and the import's own reading cost far more.

## Tests

| Test | What it checks | Seen |
| --- | --- | --- |
| `LoadByFilesTest.givesWhatACommitGives` | Digest, graph, an index's answer, the log, a later merge, collection and a restore, against a twin that got one commit | 104 seeds pass |
| `outlastsFaultsAtAnyStep` | Up to six of: a crash, a power cut of one node or all, a pause, a full disk, a split, a move. A reader sees all or nothing, and the replicas agree | 152 seeds pass |
| Four more | Each replica misses other rows; a node misses the whole load; a bad row leaves nothing in any store; a commit races the hold | 43 to 50 seeds pass |
| Two more | An abandoned load is undone; an unfinished upgrade is refused | 1 seed |
| `TieredRecordsTest` | Tables move, and the store still matches its model | Passes |
| Real processes, once | 16,000 entities. A whole import was killed while it sent, and run again. One node of three and one of two parts were killed while they sent, and the part was run again | Both gave the digest of an import by 0.5.0's command |
| `PartsTest`, `InterruptedPartsTest` | As before | Each case passed when last run. One was changed: a part whose file is rewritten now leaves only root behind, where it left an entity too |
| `PartsLikeWholeTest` | As before | **`aCellWithTwoEndsIsRefused` fails** (item 14), and 7 pass. The random tables were not run to their end |

A third of the seeds use real stores. No bug was planted to prove the new tests, and none of them has failed yet. The older tests of parts found four faults, which are fixed:
a collector's pass failed on the held branch, a rewritten file was noticed only after the hold had begun, a message had changed, and a branch that was reset after the import went unnoticed.

## What it lacks

**Before it can be released**

1. **The hold lasts for the whole sending.** Meanwhile strong reads, digests, forks, syncs and backups of the branch are refused with "the branch is being loaded". Weak reads see the empty branch.
   The shards' safe stamp for all layers stands still too. What that does to marks, pruning and backups of other branches is untested, except that one pass ends. A stopped import holds the branch for 30 minutes, and no command undoes it or shows it in `status`.
2. **Nothing pins the stamp below the load's.** A load that lasts longer than retention may make weak reads expire, and its entities are old when they appear.
3. **Revivals, old disks and eras** are untested. `TornCommits` does not know loads, so a revived shard that missed the seal may keep its hold, or show nothing while the others show all.
4. **Giving up a state erases the whole replica**, with the shard's other layers, until its snapshot comes. `status` does not report that. After a restart the replica may refill from a state before the seal, and give up again.
5. **Rows of a call that was never named** may stay on a voter that is down at the seal. They differ from the others' only if a client sends different rows under one job. Voters that answer are compared.
6. **A node's memory for arriving rows is not charged** to the heap's budget. The gateway's is, except for calls that the majority has overtaken. No test bounds either, or the client's.
7. **Undoing reads root's position on the lane**, which is long if root has millions of links. A late hold could also reach a layer whose id has been used again.
8. **An independent test under faults on real processes**, a rolling upgrade from 0.4.1 and 0.5.0, and loads in the campaign's random workloads. The upgrade's fallback is tested only by the version in the catalog.
9. **The manual, the changelog and the Python stubs** (`loads.proto`) are not written. `docs/guide/import.md` describes commits. The whole suite has not run.

**Of the plan**

10. **Restores and first mirrors still use `LayerWriter.put`.** They can use `RunSender` and the seal as they are, on their hidden layer. `LoadScans` and the undoing tell a load's rows by one stamp, and would have to take all versions. The receipts must wait for the seal.
11. **Nothing is deleted.** `FileLoader`, the benchmark's commits and `LongRetention` remain for upgrades and for the cases below.
12. **Imports that still commit:** a whole one of under 50,000 rows, or one that keeps an existing entity; parts with lone ends, or that skip a link; a branch with a past; and any load that was undone for lost rows or silence.
    Root's own row and the links that attach heads are separate commits after the load.
13. **Resuming is coarse.** A part that has sent everything sends nothing again, but one that was stopped sends all its rows again, and the first copy of their content stays until it is repacked. A whole import starts over.
14. **A row that two parts both have** is refused by the count alone, without its file and line. Repeats within one call, and missing ends, are named.
    But a cell with two ends no longer gets the advice `--split-ends`, since `JoinedEnds` looks for them on the branch, which is empty again.
15. **A slow generator still holds up the benchmark's load**, since ranges are dealt out in advance. Sending a range twice is harmless, so the idle ones could take them over. Nothing ran on more than three nodes, except in the simulation.

**Speed**

16. **The import's reading** is two fifths of the cost on 256 shards. In a profile of one part with small rows, the survey of types is 15% of the command, the second parse with its checks 25%, the spool 11% and the compiler 23%. A whole import also stages and plans: 90 core-seconds against 58.
17. **The spool** writes 0.5 GB a GB, which alone breaks the target for writes. Small inputs could stay in memory, and content could be packed once in the client.
18. **4,096 shards cost about 100 core-seconds more**, for either graph. Each shard logs the hold, the barrier, the opening, the seal and the showing, and a run for each part. Idle lanes and compilers are in that figure too. It has not been profiled.
19. **Opening and ending each wait up to a second** for the driver's round. The gateway that changes the row could start the driver.
20. **Measure ten times the size, on warm nodes and a quiet machine.** The compilers' cost and that of the shards are fixed, so these figures overstate what terabytes would cost, by an amount that is not known.
