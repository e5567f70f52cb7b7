# The simulation, and whether it can fail

> Partly replaced. The simulation now runs [the real consensus and log](checking-consensus.md), not the stand-in described here.

## The problem

Commit, fork, collection and sync fail in interleavings that real processes meet rarely and never
twice. We wanted thousands of fault runs an hour, each of which can be played again.

## Choices

**The stand-in for Raft** has since given way to the [real one](checking-consensus.md). An oracle that hands entries to members would have been shorter, but each
odd state (a deposed leader, a tail that is kept or lost) would then exist only if we thought of it. A
small real Raft produces them by itself. Only the election is a short cut: it happens in an instant
among members that reach each other. It has a test of its own, and it checks its callers too: it was
the one to notice a child shard that was opened before its state was flushed.

**The store** is an immutable tree, so a cursor's snapshot and the state that a crash returns to each
cost one reference. Its first `approximateBytes` scanned the range, which was about 15% of a run; the
tree now keeps sums.

**The judge.** Commits have stamps, and a snapshot is promised to hold exactly the commits up to its
stamp. So no search for a serial order is needed: replay the commits in stamp order on a model of two
sorted maps, and compare every answer. The ring, the reservoirs and the sluices are checked as well,
because they rest on no stamp. The collector's commits are in no client's history, so garbage is kept
out of the replay and has its own checks.

**Each seed takes a random subset of the faults**, and of the workloads.

## What it found

The model test and the staged races passed on the core's first run. The campaign found these, each in
2% of seeds or fewer, most of them around restarts:

| Symptom | Cause | Fix |
| --- | --- | --- |
| A real stamp was refused as lying in the future. | A restarted node that had heard no other clock went on from its last time. | It answers `Unavailable` until its clock is agreed. |
| A stamp expired at once. | The same stale clock gave it. Commits would have been born old too. | No commit, fork or long job on such a node. |
| A shard's stamps ran tens of seconds ahead. | By reading the code: a wiped node's wild clock could set the fence floor before it was corrected. | The floor waits for an agreed clock. |
| After a restart a weak read missed commits from more than 5 s before. | It dropped back to a store that the log had not replayed yet. | A replaying replica offers no fallback. |
| An open weak transaction got `Expired`. | It dropped back below another replica's horizon. | `Unavailable`; and it never drops below a horizon that it has read above. |
| **A mirror showed a state that its source never had** (one seed of them all). | A node's catalog went back at a power cut, so it read an old published stamp. Pinned reads skip the horizon, and that stamp had been pruned. Deleted tags had the same hole. | A shard remembers by which catalog version it was pruned, and sends older readers to refresh. |
| A node never reached a shard again, while `status` said healthy. | Its catalog went back to before the catalog's only member had moved, and named nobody who knew. | It asks whoever surveys it. |
| A slow fork of the present, or a slow `add`, got `Expired`. | Its own internal stamp outlasted a 3 s retention. | It is retried. |
| An exception in pruning. | A replica was removed while another was being pruned. | Skip it. |
| A founder took its own wild clock for the cluster's. | A crash took its catalog back to when it was the only node. | A node that restarts alone hears from the catalog first. |
| A wiped node halted. | A collector call reached it before it had a catalog. | Refuse the call. |

Some 15,000 seeds of the campaign were played, in batches, each on the code of the moment; one takes
about 0.85 s of a core. New kinds of failure kept coming to the end, at one to four a thousand seeds, so
more seeds are still worth their time. With the checks restored as below, 10,600 further seeds found two,
both about the clock after a restart; `ClockTest` stages them.

## A second reading of the changed tests

Every commit that removed or changed a line of the simulation's tests or of `torture` was read by a
model that had written none of them.

| Commit | Change | Verdict |
| --- | --- | --- |
| dc6e4a0 | Wild clocks stayed on one node | **Restored: it hid a bug.** A node voted with its start-up clock for as long as it ran, so clocks that were wrong one at a time added up. Three restarts moved the cluster five hours ahead, which ages data against P6. Nodes now vote with the machine's present clock. `ClockTest` stages it, and also showed that the drift was 1.25% where 1% is documented, so the step was halved. |
| dc6e4a0 | Each mix has a writer | Sound: progress cannot be demanded of auditors alone. |
| 03de77b | Young forks were not checked for garbage | The first check was wrong, since inherited garbage may stay, but the second skipped too much. Replaced: every branch is checked, and may keep only garbage that it inherited and never changed. |
| 23794da | A stale snapshot counted only if it changed an answer | Restored, and by stamp, for weak snapshots and steady strong ones. It stays for strong snapshots that move, which promise no more. |
| 1312af5 | The last read in calm was repeated on any conflict | Restored, with a steady snapshot. That showed that the campaign had never used one, although `transaction("strong")` does; three in ten now are. |
| 6f9327f | A refusal could come 10 ms after the timeout | Restored. The simulated client now leaves time for the way back, as the real ones do. |
| 0ac9f67 | Five users at 300 ms, for six at 250 | Restored. No reason was given. |
| 9f877ec | Longer holds, counted from outside | Stricter, but it dropped the check that the holder's own snapshot stays whole. Both are made now. |
| f55004b, 38d2ebe | Two clients' timeouts went from 10 s to 3 s | Sound: the limit that they are judged by is unchanged. |
| 557a383 | A test waits 30 s before it expects `Expired` | Sound: the lease is a new feature, with its own test. |
| acdf615 | The merge test's faults end after 20 s | Sound: they left no majority, and the checks of safety are unchanged. |
| 7228761 | A set from a passed base is applied, not refused | Sound: the mirror must then equal its source, and a skipped base is still refused. |
| 6f9327f | A read of the past may expire once it is older than retention; stores are flushed after the set-up | Sound: neither is promised otherwise. |
| 5d02487 | A link that came and went in a fork does not count as a change | Sound: once pruned it leaves the fork no record, so its ends are only inherited. |
| 378bc12, fbd303c, dc88e6c, 9efc16b, 1a685cb | What is corrupted, counted or staged | Sound: as strict or stricter. |

### The changes since 59d8d78

Another model, which had written none of the code, read every change to an existing test since that commit.
None had to be restored.

| Test | Change | Verdict |
| --- | --- | --- |
| `ModelTest` (5d02487) | Garbage may stay in a fork if its only change there was a link that came and went | Rightly corrected. Such a link leaves no record once it is pruned, so its ends take no space in the fork. The exception needs the link to be absent both at the fork and at the end, and lasts one round, after which every entity is written. Nothing that lives may go, as before. At 59d8d78 young forks were not checked for garbage at all, so the test is stricter than it was. |
| `Campaign`, `History`, `AvailabilityTest` | The restorations in the table above | Stricter. `History` now passes over a transaction without a snapshot, which has read nothing. Slow disks joined the faults under which lag is judged. |
| `TallyTest` | Its test of the rate search went | Moved to `RateSearchTest`, with the same 92% bound and more cases. |
| `TransportTest` | Expects the next wire version, not 2 | As strict. |
| `TestNode` | A failure can be expected | As strict: only `AbsentWitnessTest` sets that, and it then asserts the failure. |
| `RouteTest`, `PlacementTest`, `OutlineTest`, `Staged`, `ScriptedNode`, `GrpcServerTest`, `PlacementControllerTest`, `FileCommandsTest` | New signatures, or a helper moved | No assertion changed. |
| `torture` | Two new faults; a holder's own snapshot is counted | Stricter. |
| `torture collector` | It demanded weak reads of each node during a partition, and sent none | A wrong test: any partition failed it, which showed only where `nft` is installed. The demand stays, and the scenario now has the readers. |

A third model, the one that made the [independent check](../measurements/promise-check.md), read those changes again, with the
ones to tests that were added since 59d8d78 and then changed. It agrees with the table, and adds:

| Test | Change | Verdict |
| --- | --- | --- |
| `ElectionsTest` (32f898b) | No longer asked that the lease holds outside any scope | Restored. |
| `LargeMergeTest` (094be4b) | Its watcher rolls back instead of committing | Stricter: a read whose commit would have failed is now judged too. |
| `ContentionTest` (de1bc93), `FileCommandsTest` (6c819df), `LargeMergeTest` (fd0e8f3) | Steps moved into helpers | The same work and bounds. |
| `SimCluster` (ebde8e7) | Every other seed has a tiny cache | Sound: no check changed, and both sizes are played. |
| `LocalClusterTest`, `SmallHeapTest`, `SyncCommandsTest`, `BenchTest`, `SimTransaction`, `LongEntityTest` | Other threads, moved helpers, a larger entity | No assertion changed. |

It changed one itself: `torture` takes a fork's `OutcomeUnknown` for the refusal that it used to arrive as. Another model read that, and found it as strict.

## Planted bugs

One at a time, in a scratch copy. "Named" is the staged tests, at their usual seeds. "Campaign" is its
usual 200 seeds; a dash means that it was not tried. "Later" marks a bug that was missed at first, and is
caught since the test was added or changed.

| Bug | Named | Campaign |
| --- | --- | --- |
| The fork's shards promise nothing | caught | later |
| A deposed leader's clock sets the fork point | caught | missed (100 seeds) |
| A fork may stamp below its fork point | caught | – |
| A follower serves a stamp that it has not closed | caught | – |
| A new leader ignores the ceiling | later | caught, once strengthened |
| Read locks do not stop writers | caught | caught |
| A shard that was only read does not raise its clock | caught | later |
| A strong read does not confirm leadership | caught | later |
| Reads do not wait for prepares | later | caught |
| Refusals are ignored | caught | caught |
| A split drops refusals | caught | – |
| A split hides outcomes | caught | – |
| A split does not wait for prepares | caught | – |
| Prepares are not stored | later | caught |
| A split's child is opened unflushed | missed | caught |
| A delete does not check its links at commit | caught | – |
| The inherited cache ignores an entry's end | later | caught |
| The sweep skips the fence | caught | caught |
| Reads rescue nothing | caught | caught |
| The deleting commit checks nothing | later | caught |
| The sweep ignores youth | caught | – |
| Pruning ignores forks and pins | caught | – |
| An owner's hash is stored before its links | caught | – |
| An owner that spans chunks gets its hash early | caught | – |
| A run is published with chunks missing | caught | later |
| An abandoned run is not erased | caught | – |

The first test of the ceiling could not fail: its strong read confirmed leadership, and so went to the
new leader. The campaign was blind wherever shards' stamps have to differ, because commits across shards
level them within milliseconds; it now pushes single shards ahead, keeps deposed leaders in the dark,
checks that no later commit is in a fork, and kills pumps halfway. A skipped fsync cannot be planted here,
since the log on disk is not simulated.

## Scale

`ScaleTest`, one seed: two lanes a node, three idle branches a node, frames sent plus received in a
second over 60 s. The logs' own traffic is not counted; it depends on replicas per node, not on nodes.

| Nodes | Healthy after | Median node | Catalog's leader | Its bytes | The next leader, with the first one dead |
| --- | --- | --- | --- | --- | --- |
| 12 | 0.4 s | 8.4 | 60 | 3 KB | 51 |
| 100 | 0.4 s | 8.4 | 271 | 19 KB | 310 |
| 1,000 | 0.4 s | 4.4 | 793 | 143 KB | 1,295 |

An ordinary node's traffic is flat. The catalog leader's is not logarithmic. By the code, every node reads
the clocks of the same five, and the collector's fence, which then ran on the catalog's leader, asks every
node directly. At 800 small frames a second that was left as it is. Virtual time charges nothing for computing, so "healthy after" counts round trips
only, and the processor time of the leader's planning round at 1,000 nodes is not measured here.

## Known traps

Executions that break a simpler design, and the tests that stage them.

| Trap | Test |
| --- | --- |
| A fork stamps below its fork point | `ForkTrapsTest.aBranchStampsAboveItsForkPoint` |
| A replica serves inherited data before it has closed the fork point | `ForkTrapsTest.aLaggingReplicaDoesNotServeWhatAForkInherits` |
| A fork point is closed outside the log above the ceiling, by a deposed leader, or before earlier commits are applied | `StreamedForkTrapsTest`, and `ForkStreamTest` under random faults |
| A shard that was only read does not prepare, lock or raise its clock | `TransactionTrapsTest.aShardThatWasOnlyReadPreparesToo`, `whatWasReadIsLockedAgainstWeakWritersUntilTheShardHasPassedTheStamp` |
| A split loses a prepare, a refusal or an outcome | `aPrepareSurvivesASplitAndADeadGateway`, `aRefusalSurvivesASplit`, `anOutcomeSurvivesASplit`. Participants are named by shard, so a split waits for open prepares |
| A delete misses a link that was added meanwhile | `aDeleteTakesAlongALinkThatWasAddedWhileItCommitted` |
| A deposed leader serves a read-only strong transaction | `aDeposedLeaderDoesNotServeAReadOnlyStrongTransaction` |
| Pruning drops a tombstone that still hides something | `PruneTest.tombstoneStaysWhileItHidesAnInheritedRecord`, `tombstoneStaysWhileItHidesAVersionThatAForkHolds` |
| The collector's writes undo a user's, or rest on a stale flag | `RevivalTest.deletingACondemnedEntityKeepsItsTargetsAndIsNotUndone`, `oldFlagDoesNotCountForAnEntityThatWasLinkedSince` |
| The collector's writes count as changes | `olderTransactionDefersTheSweepAndMeetsNoConflictFromItsFlags`, `PassTest.linksThatTheCollectorRemovedMakeNothingYoung` |
| A sweep removes records without writing them, unseen by caches and diffs | No such case: flags hide nothing, and removal is an ordinary commit. `MirrorCollectionTest.garbageLeavesAMirrorOnlyBySync` follows one through a diff |
| An abandoned sync run leaves records on some shard | `ChunkSetsTest.runThatReplacesAnAbandonedOneErasesItFromEveryShard` |
| Pruning under a stalled run destroys the mirror | `pruningUnderAStalledRunSparesThePublishedStamp` |
| A run comes early, again, or from a base that the mirror has passed | `earlyRunIsSpooledAndPublishedRunIgnoredAndRunWithAPassedBaseBuiltOnThatBase`, `runWhoseBaseTheMirrorSkippedIsRefused` |
