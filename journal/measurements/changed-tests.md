# Tests that changed after 0.1.0

A fault test may be replaced only by one as strict. A model that wrote none of these changes read every change to a test or judge that
0.1.0 (5f1a0a3) had, and undid the doubtful ones to see what failed. Additions and changes of names or signatures are left out.

| Change | Verdict | Why |
| --- | --- | --- |
| `test_faults.py`: a weak read beside a frozen majority is refused | The promise changed | P4: only a real cut excuses a stale snapshot. The old demand is now made with the majority killed. |
| `LongEntityTest` cuts the follower off, where it paused the others | The promise changed | The same rule. The bound on steps stays. |
| `traps/Stage.commitAbove` closes the shard's stamp, where it forged `own_last` | As strict | Nodes now check `own_last`. The helper now asserts the stamp that it got. |
| `OverloadTest`: 15 MiB of content and a 9 MiB link, for a 33 MiB prop | As strict | Props are limited to 16 MiB. A link is stored twice, so the size is the same. |
| `PassTest`: long ids in two scenes; `Scene`'s budget in bytes | The promise changed | A cycle whose records do not fit in memory now goes, which a new test demands. 100,000 records of 600 bytes are the same budget. |
| `RevivalTest` waits for a stamp that is ahead of the clock | As strict | Without the wait, 2 of 4 seeds defer nothing since the garbage is not due yet. None removes it. |
| `InheritedReadsTest` waited 300 ms after a fork | Narrowed, now restored | Followers could not stand in before the next heartbeat. They now hear of a commit at once, and the wait, which would hide a return of that fault, is gone. |
| `torture` lost the forgery "a merge that prefers the other side" (9388197) | Weakened, now restored | A starved run may have no conflict to doctor. `VerdictTest.findsAMergeThatPrefersTheOtherSide` shows the judge both wrong outcomes on a fixed history. |
| `torture` waits 5 s after it has created its entities | As strict | Another client's first weak read could lack them, which P4 allows. The wait precedes the load, and no limit or judge changed. |
| `AbsentWitnessTest` starts the restored node once, and deletes all seals | As strict | That restore is now detected, so more traces must go to reach the same scene. |
| `ElectionsTest` is gone; `EntryLogTest` and `SnapshotTest` are rewritten | As strict | They tested an adapter to the former Raft library. `ElectionTest` and `DurabilityTest` cover turns, pre-votes and stored votes. |
| `SimReplicationTest` and the campaign's judge | Stricter | Real consensus, stuck disks, and a client's own commits also under faults. |
| `torture`'s judge | Stricter, with one gap, now closed | A cut excuses only the client behind it, and a frozen majority nobody. It had stopped reporting a read-only transaction of unknown outcome. |
| `torture`'s `corrupt` runs `check` before the next fault | Narrowed, within P1 | Unread damage and a second lost disk are a majority. But damage no longer overlaps a kill or a cut, and no node scrubs its files by itself. |
| `TransportTest`: order while the socket fills | Weakened, now restored | Each socket got 4 MB in place of 12, and no two senders ran at once. |
| `BalanceTest`: a returned node leads a shard, where it had to take commits | Weakened, now restored | Packing leaves work where it is. The node must now take commits once the others are short of time. |
| `BalanceTest` and `PlacementControllerTest`: a hot branch must spread on slowed nodes, with three times the writers and a lower `split_load` | The design changed | A branch spreads only when its lane is short of time, so the old forms fail. Deadlines and assertions stay. They now prove less: one that is merely over `split_load` stays where it is. |
| Two-cluster merges: every edit also wrote to `root`, so that none cancelled out | Weakened, now restored | 1,200 seeds pass without that write. |
| Two-cluster merges: a "bases differ" conflict is allowed where Git has none | Needed, now narrower | Without it, 2 of 1,200 seeds fail: a mirror lacks the stamps between syncs, a stated limit. It excused every fact of such a merge, and now only the one so reported. |
| `ReadingTest`: an object inside a list is refused, where any object was | The promise changed | Import flattens nested columns. |

# Tests that changed after 0.2.0

A model that wrote none of the changes below, but for the last section's, read each against the old test.

| Change | Verdict | Why |
| --- | --- | --- |
| `PackingTest`: a handover may relieve the lane | As strict | The old demand, two leaders, is still made by the new scene in which no follower has room. |
| `PackingTest`: 40 forks to a lane | The design changed, and narrower | The bound on leaders in a copyset is the same, but it is checked with 188 forks. With 300 on 72 nodes it failed in one seed of two, and no test has that scene. It concerns speed alone. |
| `BatchingTest`: its clients say whether they wait | Narrower, now restored | The limits stay, and the load beside the waiting clients is stricter. But a loop now keeps its rate only if the client recognises it, which nothing tested in Java. `CallerTest` does. |
| `RouteTest` | Stricter | Both old assertions stay, at a stated rate. A slow client must now never ask. |
| `ChunkSetsTest` flips another bit | Hid a fault, now fixed | The old bit turned format 3 into 2, which went unnoticed. The checksum now covers the format, and `ChunkFormatTest` tries every value of every byte. |
| `MergeHistoryTest`: a kept start of a restored path | As strict | The exception needs a reported conflict below the entity, and excuses only its mark. |
| `AccessTest`, `RelayTest`, `LocalClusterTest`, the Python faults | Stricter | Each demands the new failure or exit code by name, and keeps its other assertions. |
| `BranchIdentityTest`, `LargePropsTest`, `test_bulk.py` | The promise changed | What they dropped is now refused, or taken, and that is tested. |
| `HeapBudgetTest`, `OverloadTest` | As strict | The three cases of the deleted class are there, and no time or limit moved. |
| `GrpcServerTest` | Narrower, as its entry says | The stand-in draws for a request itself. `OverloadTest` and `SmallHeapTest` show that real nodes do. |
| `FileCommandsTest`, `ReimportTest`, `ReadingTest`, `OutlineTest` | The promise changed, or as strict | The stopped import now fails before its first write, so stops in the middle rest on `RandomTablesTest`. |
| `DataFormatTest` | Stricter | The former fixture is kept byte for byte as `1-early`, beside two new ones. |
| `SimReplicationTest`, `InheritedReadsTest`, `History`, `Studies`, `Garbage`, and all that now take a seed | As strict or stricter | One wait sets up a scene, and the others are gone. |

## An overloaded lane

`PackingTest.anOverloadedLaneIsRelieved...` ignored its seed, and failed on 11 of 30 others. On three nodes it slowed the leader 60 times and
the followers 18 times, and demanded that the forks end on two leaders. The steward's figures showed why they often did not: the spare follower
was 13 to 15% busy, and leading was reckoned at 59%. That is just under 85% of the leader's 90%, so by chance a handover fitted, which is the cheaper remedy.
The new leader then ran at 45%, and no lane was overloaded. So the system was right, and the test demanded one of two right answers.

That scene now demands that the slow node no longer leads all the forks. A new one, at 100 and 60 times, demands the split, since there no follower has room for
the whole. Both keep the deadlines, the gathering afterwards, and that no write fails. Two other scenes were tried for the split. At 80 and 36 a handover
still fitted in 1 of 30 seeds. At 80 and 80 the followers were 65 to 85% busy themselves, and the steward rightly left things alone.

## Votes after a start

| Test | Verdict | Why |
| --- | --- | --- |
| `SimReplicationTest.aSnapshotIsSoonAskedForAgain...` also waits until the leader has dropped the laggard's entries | As strict | It assumed that 15 s were enough. In 2 of 20 seeds the leader still had them, so no snapshot was due. The limits after that are the same |
| The campaign has three more faults, and `torture` too | Stricter | Every seed plays differently |

## Requests of old clients

`BranchIdentityTest.idsThatAreARetentionApartNeverMeet` checked a rule that only protected requests without a generation. Those are now refused,
which `aRequestWithoutAGenerationIsToldToUpgrade` checks in its place. `LargePropsTest` lost its one assertion on a client that cannot page props.

## Changes to the catalog, and revocation

| Test | Change | Why |
| --- | --- | --- |
| `AccessTest` (partition) and `RelayTest` | `RevokeToken` must now fail and name the silent node, where it had to succeed. All later assertions stay | The promise changed |
| Python, a fork sent to a frozen node had an unknown outcome | A node that is frozen from the start now gives `Unavailable`, and the fork must not exist. A new test freezes it between the ticket and the request, and demands `OutcomeUnknown` and a right `resolve()` | A change is not sent before a node has issued its ticket |
| `LostChangeTest` | Its scripted node also issues tickets. No assertion changed | The same |
| The campaign | Has one more user, `LateCopies`, so every seed plays differently | It must generate late and repeated changes |

## A path that starts at a kept entity

`MergeHistoryTest.mergeFromTwoBasesLeavesAWholeGraphAndLosesNothingUnreported` demanded that an entity which no conflict names takes the one side's change.
But an `unreachable` conflict names the end of the path that `prefer` restores, and that path may start at an entity that the other side had released.
Seed 17 met this once merges read in another order. The test now expects such an entity to be kept, only if the preferred side keeps it and it leads to the
conflict's entity, and compares all else as before.

## One memory budget

| Test | Verdict | Why |
| --- | --- | --- |
| `TraversalMemoryTest` is gone, and `HeapBudgetTest` is rewritten | As strict | Their classes were replaced. The three cases (never fits, small beside large, fits later) are in `HeapBudgetTest`, and `AccountsTest` adds random histories. |
| `OverloadTest`: the dead gateway's booking | As strict | Two commits of 33 MiB now fit in a heap of 2 GiB, so the test first fills the leader's shared quarter. Its assertions and times are unchanged. |
| `GrpcServerTest`: requests that are held back | Narrower | The front end no longer counts a request once a lane has it, so the stand-in node draws for it. Messages that arrive are still refused by the front end. |
| `GrpcServerTest`: a message of too many objects | The limit changed | It is now the limit on one request: 4 million empty requests are refused on a heap of 256 MiB, where 2 million were. |

## Frames and restores

| Test | Change | Why |
| --- | --- | --- |
| `test_a_frame_that_cannot_be_stored_is_refused` | A column of durations in place of one of timestamps | Timestamps are now taken. `test_columns.py` checks their text |
| `test_chosen_props_and_empty_frames` | Passes `missing_ok=True` | A prop that no row has is now an error |
| `ChunkSetsTest.damagedChunkOrUnknownFormatIsRefusedAndChangesNothing` | Flips the third bit of each byte, not the first | The first turns format 3 into 2, which is a known one |
| `History.restored`, the campaign's studies | Restore through `Restore`, as the command does | Stricter: they no longer delete surplus branches, nor wait for the clock |

## Import

| Test | Change | Why |
| --- | --- | --- |
| `FileCommandsTest`: two tests of a stopped import | Replaced by one that stops an import and runs it again, and by the crashes in `RandomTablesTest` | There is no list of finished batches. A second run writes the difference, so it also restores a value that was edited in between |
| `FileCommandsTest`: a river's `km` | Is demanded on the reach, and must be absent from its link | A column goes to one place |
| `ReimportTest`: a fraction among integers, and the id `4e+05` | The other rows keep their type, and the id its spelling | The branch decides |
| `ReadingTest`: parallel links | Their keys follow the order of the rows. `CorrectionTest` demands that reordered rows change nothing | Keys no longer come from props |
| `ReadingTest`: nested lists in JSON, and `2.0` beside `1.5` | They load as JSON text, and the id stays `2.0`. Null in a flat list is still refused | One cell was two ids |
| `ParquetTest`: a decimal of 18 digits | Is refused unless an option rounds it | It lost digits |

## Batching, routes and packing

- `BatchingTest` now says which of its clients wait, as real clients do, since the lane no longer finds out by trial. Its limits are the same, and the waiting clients now run beside the patient load, not after it.
- `RouteTest` gives the route a rate, since a client now uses the leaders only if each would have work.
- `PackingTest` expects 40 forks to a lane in place of 64. Its numbers of forks or lanes are scaled by that ratio. With 300 forks made one by one on 72 nodes, which I tried first, one seed of two put two leaders in one copyset; that was a fault, since conflicts widened the search into a second round of leaders. It is fixed, and the test has both sizes.

## Caches in `LongEntityTest`

Its three tests of cost ran on seed 1 alone. Once they took a seed, they failed on every seed whose simulated caches hold 32 KiB, less than the entity, and one also where
a fifth of the store's steps pretend to need the disk. They count what a cache saves, so they now run with ample caches, on three seeds. Their bounds are the same, and
the test of right answers keeps the poor caches.

## Tables of records

| Test | Change | Why |
| --- | --- | --- |
| `RocksStoreTest`: a lane reads no file while the disk is in use | The table is dropped from the page cache first, and the test is skipped where the file system does not let it go | A lane now reads what the page cache has, where it used to read only RocksDB's block cache |
| `RocksStoreTest`: a small range waits for room, and the guard aborts a compaction | Use the meta column in place of the graph's | Both are about RocksDB's compactions. `TieredRecordsTest` demands the same of merges: none without room, and success later |
| `RocksStoreTest`: a damaged file | Picks the table of records | There is now a second file |
| `OverlayTest` | Deleted with its class | No read drains the buffer any more, so there is no limit of steps to test |

## Passes without a mark

| Test | Change | Why |
| --- | --- | --- |
| `CostTest.passAfterPassFindsJustWhatIsCutOff` | Takes the count of links from a dry run | A pass may now go without a mark, and then counts none. A dry run uses the same cached scans, and must give the same count |
| The `pass` probe | Waits a retention before each timed pass, and loads the commits with dry runs | Otherwise it would time passes that do not mark |

## Followers that hear of commits later

| Test | Change | Why |
| --- | --- | --- |
| `ManyEditsTest`: the count of props | The weak transaction begins after the stamp that created its entity | It is another client's, so nothing promised it that commit. A follower used to hear of each commit at once, which hid that |
| `RestTest.readsStayFreshWithoutEntries` | Counts entries from 20 s later, with the same limit | The first round of pruning logs a horizon, which rightly wakes a shard |

## Wall clocks

`AgesTest.aJumpOfTheWallClocksOutlastsTheSmallStepsOfADrift` expected a time that the wall clocks had skipped to give the stamp at which the jump was noticed. That stamp can hold
commits from after the jump, so the time is now refused, and the test expects the refusal.

`ClockRestartTest` failed on an entity that was missing, even from a snapshot that said it was stale (seed 2407, age 5,001 ms). A missing entity now counts as a lacking commit, and needs an age over 5 s as an old value does.

## Resolving in a storm

`SimBranch.write` persists for 60 s, but gave `resolve` a single timeout of 10 s. In seed 192 of `promisesHoldUnderFaults`, faults on three nodes overlapped for all of those 10 s. It now resolves until its own limit,
and that seed then passed every check with the same faults.

## The only copy's damage

`ScrubTest.theOnlyCopyIsReportedAndGoesOnServing` waited for `status` to list any problem, and then expected the damage. On a machine with six times as many running threads as cores it went on
before the scrub had found that, so some other problem had come first. It now waits for the damage itself, for as long as before, and its assertions are the same.

## A second reading before 0.3.0

A model that wrote none of them read the changes to tests since 8b36d3f2, that to `LongEntityTest`, and three new tests that were eased before they landed.
It ran nothing. The first forms of those three are not in the history, so they are judged against the promises.

| Test | Verdict | Why |
| --- | --- | --- |
| `RevivalOfShardsTest`: nodes that were only cut off get 5 s before a client writes | **Weakened, and steps around a known loss** | Without the wait, 7 of 10 seeds [lost acknowledged commits](../design/revival.md), made after the network had healed. It takes `--accept-loss` against the command's warning, and `operations.md` states it. But P1's table in `guarantees.md` does not name commits after a revival, and nothing bounds the window at 5 s. The test shows only that the cluster converges. |
| `RocksStoreTest`: a damaged file | Narrower | It now damages a table of records, as `ScrubberTest` does. RocksDB's tables still hold the meta column and the keys of content, and no test demands that a scan of a damaged one fails. Both kinds should be tried. |
| `RocksStoreTest`: a lane waits for no file | Narrower | The assertions stay, but only for records, and it is skipped where the page cache keeps the table or `dd` fails. It is the only test that demands a `CacheMiss` of the real store. |
| `RocksStoreTest`: the two cases of room | As strict for RocksDB | `TieredRecordsTest` refuses a merge without room and demands it later. It does not take the room away in the middle of one, as the guard's case does. |
| `CostTest`: links counted by dry runs | Slightly narrower | The counts are as exact, and so are the entities left. A round has one real pass in place of three. `passWithoutAMarkMissesNothing` covers the new shortcut, which can only remove less. |
| The `pass` probe | Sound, but another load | Every timed pass marks. A dry run marks up to three times and does not prune, so the commits' p99 beside passes is not comparable with earlier figures. |
| `LongEntityTest` | As strict | The same bounds on three seeds. With caches smaller than the entity, only the answers are checked, and no promise asks for more. |
| `ManyEditsTest` | As strict as P4 | Another client's weak snapshot may lack a commit for 5 s. The counts stay. |
| `RestTest`: lag under 1,500 ms, for 600 | As strict as P4 | A shard that is awake closes a stamp once a second, so 600 ms cannot always hold. Reads must still be under 200 ms old, and a follower that is cut off under 1 s behind. |
| `OperatorTest`: the lost node | Enough | It demands that node's name with an absence that still lasts. It would not notice a live node that is listed beside it. |
| `ScrubTest` | As strict | The same patience and assertions. The problem that came first was never identified. |
| `OverlayTest` | Rightly gone | Its class is gone. `TieredRecordsTest` compares reads beside drains with a model. |
| `PackingTest`, `OverduePreparesTest`, the Python tutorial | Stricter | The old scenes stay. The size that had failed is back, adds are recovered too, and a node dies under the tutorial's pool. |

The other changed files only gain tests.

`TimeOfDayTest.aTimeNearAJumpOfTheWallClocksIsRightOrRefused` allowed an error of 600 ms. It now allows 50, also tries jumps of under a second, and runs for 200 rounds in place of 50.

## Traces of commits

`Scene.awaitStored` no longer counts the empty tombstone that pruning leaves for a branch's last commit ([commit-stamps.md](../design/commit-stamps.md)); three tests of `PruneTest` expected nothing at all to be left.
`onlyTheLastCommitLeavesATraceAndOnlyUntilTheNext` bounds those instead. `Twins` and `History` became stricter: they no longer excuse `(bases differ)` beside a mirror.

## Lists on a node that is cut off

`DeletedNamesTest.aNodeThatNobodyAnswersRefusesNamesUnlessItIsCutOff` demanded that a cut-off node list the branches of its old copy, which is the
[bug](../bugs/import/old-lists-and-tags.md). It now demands `Unavailable`. Its demand that such a node still finds a branch by name stays.

## Mirrors that are ahead, and old imports

| Test | Change | Why |
| --- | --- | --- |
| `RestoreTest.restoredClusterGoesOnSyncing…`, `BackupChainTest.partnerWorksOnAMirror…` | The restored cluster syncs with `--take-over` | They demanded [the bug](../bugs/sync/restored-cluster-takes-newer-mirror.md). `TwoHistoriesTest` demands the refusal. |
| `BackupChainTest.partnerWorksOnAMirror…`, again | Only the restored cluster's first sync takes over, after a plain one was refused. The syncs before and after it are plain | The option had been given to all of them. |
| `TwoHistoriesTest.sourceFromAColdCopyExportsNothing…`, `wholeExportAfterARevival…` | The whole export takes over | They demanded [the bug](../bugs/sync/lost-history-replaces-mirror.md). The second, and new tests, demand the refusal. |
| `OldImportsTest.riverStaysInForks…` | Its litter is made after the upgrade, and must still be collected | Before the upgrade it [cannot be told from an import](../bugs/import/old-imports-without-trace.md). |
| `DataFormatTest.whatTheFirstRelease…` | `dam` must be kept, where it had to be unkept | The same. |
| `ChunkSetsTest.runThatReplacesAnAbandonedOne…` | None, but an incomplete set no longer writes to the mirror | `SetOrderTest.syncThatWaitsBehind…` now has an abandoned sync erased from two shards. |

## Stamps that no longer run ahead

These follow from [that fix](../bugs/transactions/stamps-ahead-of-the-clock.md).

| Change | Why |
| --- | --- |
| `TimeOfDayTest.aTimeThatNoStampStandsForIsRefused` closes a stamp ahead of the clock, where it forced an election | An election no longer makes such a time. The demands are the same. |
| `FreshnessTest.aClientCannotTakeAShardsClockIntoTheFuture` takes its wild stamp from the present, and allows a lead of 0.1 s for 3.1 | Its reads now wait for their stamps, so 25 s after its start is no longer the future. |
| `DamageTest.commitsThatOnlyADamagedReplicasLogHoldsSurvive` rules out checkpoints | The failover takes a second longer, and on one seed a checkpoint then dropped the entries, so that only the node that stays down had the commits. Now the log holds them on every seed, as the test's name demands. |

## The feed's batches

`FeedTest.aBystanderHearsOfManyChangesAtOnceAndOfAllInALull` demanded that a node hear of streaming forks late, which is the [bug](../bugs/sync/streamed-forks-unreadable.md).
In its place, a node that is cut off 100 ms after such a fork must be able to read it.

## The named writer's last commit

`Rights.finish` demanded that one of the named writer's single tries succeed at once when the faults had ended. On one seed they came 15 ms after full disks had been freed,
before the nodes had looked again. That commit is now repeated while it is `Unavailable`, and must still land. The checks on who may commit did not change.

## Open transactions beside a sweep

Four tests of `RevivalTest` demanded what is now the [bug](../bugs/collection/sweep-harms-open-transactions.md).

| Test | Change |
| --- | --- |
| `readAfterTheSweepFindsAllOfItGoneAndMayUseTheIdsAgain` | Demanded a torn snapshot. It now demands `Expired`, and makes its other demands of the next transaction. |
| `linkOrReadThatRacesTheDeletingCommitWinsOrLosesWholly` | A read that loses may end in `Expired`, which the campaign's `User` also excuses, by its message. What must be left is the same. |
| `transactionsThatOverlapWithoutEndDoNotStarveIt` | Waits ten minutes before the garbage must go. |
| `silentNodeIsPassedOverOnlyWhenItsTransactionsCannotWrite` | Demanded that a held entity go after 160 s. Two tests of `HoldsTest` replace it. |

## Four tests made strict again

A model that read the changes since 880b21b found these weakened, and another tightened them. All pass on their usual seeds, so no bug had been hidden there.

| Test | Was weakened to | Now |
| --- | --- | --- |
| The campaign's `User.tolerating` | Any `Expired` that said "has been collected since" | As it was. `Garbage.unlessSwept` excuses that error only where the campaign collects, in a weak audit or the first read of a weak revival. The entity must be of a cycle that is neither young nor revived on that branch, or of a study, whose own judge says what may go. |
| `MergeTest.randomMergesAgreeWithTheModel…` | After one `unreachable` or `route` conflict, any link of the winner | Only links on a path to the conflict's entity that the winner and the result share, or links of the route's entity and type. It does not demand the fewest such links. 200 seeds pass. |
| `History.checkRefusal` | A failed condition's window was bounded only by commits that flip the outcome | Every commit on a required entity bounds it again. A new case of `HistoryTest` fails without that. |
| `DamageTest` | No checkpoint before the damage | A second scene waits until the log has dropped the commits. A strong read must be refused or whole, and whole once the healthy replica is back. On each of 200 seeds the shard refused until then. |

## Merges

| Test | Change |
| --- | --- |
| `MergeCollectionTest.entityCreatedAgainHasNothingOfItsCollectedBody` | Made the entity again by `put`, and so demanded the [bug](../bugs/collection/put-on-collected-id-wipes.md). It now uses `create`. |
| `MergeTest.randomMergesAgreeWithTheModel…` | Its model did not know that `unreachable` and `route` conflicts are settled by other links. Once timing changed, seed 37 drew the first, with a right result. Only after such a conflict may links now be as the winner has them. |

## A reading of the changes made with the bug fixes

A model that wrote none of these changes read every change to a test, judge or harness that 880b21b had, up to cbe47f1. It ran nothing, so each verdict rests on reading alone.
It found four weakened, which another model then mended in cbe47f1, and it read that too. † marks a change that the sections above do not list.

| Change | Verdict | Why |
| --- | --- | --- |
| † The campaign's `User.tolerating` excused every `Expired` that named a collected entity | Weakened, now narrowed | It did so at any level and for any entity. Now only a weak transaction is excused, and only over garbage or a study's entity. That still accepts an error that 880b21b never gave, and that [failed a benchmark run](cost-of-the-fixes.md). |
| `MergeTest.randomMergesAgreeWithTheModel…` | Weakened, now narrowed | One `unreachable` or `route` conflict excused any of the winner's links. Now it excuses only those that lead to its entity, or are of its route. The model still takes these conflicts from the merge's own report, and allows those links without demanding them. |
| † The campaign's `History.checkRefusal` | Weakened in one case, now stricter | For a failed condition, only commits that changed its outcome bounded the states, where any commit on the entity had. That is restored. It now also judges three other refusals, the order of writes, and ages. |
| `DamageTest.commitsThatOnlyADamagedReplicasLogHoldsSurvive` rules out checkpoints | Narrowed, now covered | The scene was changed after a seed failed, and the failing case was dropped. A new test forces the checkpoint, and demands all commits or `Unavailable`, and all once the node is back. |
| `RevivalTest.transactionsThatOverlap…` waits ten minutes | A limit was eased, with the promise | The collector now waits that long on purpose. The test proves less: garbage had to go in the next pass. |
| `RevivalTest.silentNodeIsPassedOver…` is gone | It demanded a bug | It demanded that a held entity go. `HoldsTest` demands the opposite, and that retiring the node ends the wait. It has no counterpart of the last demand, that a transaction of a node that was passed over cannot commit. |
| `RevivalTest.readAfterTheSweep…` | It demanded a bug | It demanded a torn snapshot. The other demands are now made of a strong transaction, where it was a weak one. |
| `RevivalTest.linkOrReadThatRaces…` allows `Expired` | The promise changed | What must be left is the same. |
| `DeletedNamesTest.aNodeThatNobodyAnswers…` | It demanded a bug | One exact answer replaces another. |
| `FeedTest.aBystanderHears…` is replaced | It demanded a bug | It demanded late news. The new limit is 100 ms for 1.5 s, but on three nodes for eight, and nothing bounds the number of updates now. |
| `RestoreTest.restoredClusterGoesOnSyncing…` takes over first | It demanded a bug | The later syncs are still plain ones. |
| `BackupChainTest.partnerWorksOnAMirror…` takes over | It demanded a bug; changed more than needed | The option is in the helper, so the original cluster's first sync has it too. A plain sync from a clock that was ahead is no longer in this test. |
| `OldImportsTest.riverStaysInForks…` and `DataFormatTest.whatTheFirstRelease…` | The promise changed | The upgrade now keeps every entity of 0.1.0. Both still make exact demands. |
| `ChunkSetsTest.runThatReplacesAnAbandonedOne…` | The same text, but it proves less | Its incomplete set leaves nothing to erase. `SetOrderTest` has that scene now. |
| `MergeCollectionTest.entityCreatedAgain…` uses `create` | It demanded a bug | The assertions are the same. |
| `TimeOfDayTest.aTimeThatNoStampStandsForIsRefused` | As strict | It reaches the same state in another way, and still asserts that the stamps are out of order. |
| `FreshnessTest.aClientCannotTakeAShardsClockIntoTheFuture` | Stricter | The wild stamp is still 25 s ahead, and the lead allowed is 0.1 s for 3.1. |
| † `ClockRestartTest`, † `ArchiveIT` | Stricter | An age must cover the whole lag. The `put` runs under a missing locale. |
| † `MemoryGraph` interrupts an import only between reaches | The design changed | It has fewer points of interruption, but `Importer` does keep a reach's edits in one commit, unless they are very many. The helper assumes that, and does not check it. |
| † `Twins` excuses two differences between conflicts | As strict | Only in the new, varied histories. The old ones make the same draws and demands. |
| † `Nemesis` has one more fault, and the campaign has `Rights` | Stricter | No fault, count or limit was taken away. Each seed now plays another history. |
| `Rights.finish` repeats its last commit | Sound | The test is itself new. The commit must still land, and `Denied` still fails it. |
| † The simulated client sends its time, its last stamp with a commit, and `snapshot_unseen` | As strict | The Java and Python clients send the same. |
| † `SimFolder` marks a restored disk as lacking batches | As strict | It follows a new method of `Seal`. A move, which loses nothing, leaves only the older trace. |
| † `torture`'s judge | Stricter | It adds the order of writes, stamps against the clock, and ages against the lag, the last two within 0.5 s. Refusals that it excused are now judged. |
| † `LargeClusterTest` serves the console through an adapter of its own | As strict | The console no longer is an HTTP handler. The assertions are the same. |
| † `test_inherited.py`, `test_faults.py`, `TransportTest`, `ComebackTest`, `TestNode`, `LateCopies`, `Stage`, and messages in the harnesses and the benchmark | As strict | Names, signatures, helpers that moved, and formats that no longer depend on the locale. |

The other files only gain tests or helpers. No count of seeds was lowered, and only new tests are marked as expected to fail.

## Fresh seeds

| Test | Change |
| --- | --- |
| `RowCacheTest.anEntityThatAForkNeverWrote…` | It counted what a cache saves also on [seeds whose caches hold nearly nothing](fresh-seeds.md). It now gets ample caches, and runs three seeds in place of one. Its limit is the same. |
| `RecentTroubleTest.namesANodeThatWasLostForADay` | Runs 20 seeds in place of 3. |

## After release 0.3.0: import and the clients

| Test | Verdict | Why |
| --- | --- | --- |
| `test_a_worker_defers_its_termination…` | Stricter | It asked whether a handler was installed. It now terminates the worker, and checks its exit code and that every commit has landed. |
| `FileCommandsTest.aStoppedImportIsFinished…` | The design changed | The note is a tag, so the import is stopped after tagging, and a fork stands for the branch without the note. It replaces the marked `OtherLinksTest.anInterruptedImportThatAddsLinks…`, whose graph in memory has no tags. |
| `OtherLinksTest`: `anUnchangedRiverLeavesOtherTablesLinks…`, `aKeyedChannelGoes…`, `aRiverLosesOneOfTwoChannelsToTheSameReach`, and the marked `aRowMovesItsLinkAlthough…` | The design changed | Each demanded one reading of a branch that has two. They now demand a refusal, and then the same links with the option. The link that had to stay beside a removed channel moved to `aParallelLinkWithJustTheRiversColumns…`. |

## A reading of the last changes

A model that wrote none of these changes read those to existing tests from cbe47f1 to 597fa01. Each verdict rests on reading alone.

| Change | Verdict | Why |
| --- | --- | --- |
| The campaign's `User.tolerating` and `Garbage.unlessSwept` | Stricter | The excuse now needs a weak transaction, and an entity that may be collected. Any entity of a study counts as such. |
| The campaign's `History.checkRefusal` | Stricter | More commits bound the states in which a condition may have failed, and none fewer. |
| `MergeTest.randomMergesAgreeWithTheModel…` | Stricter | It excuses only links that lead to the conflict's entity, or are of its route. A later commit only moved a comment. |
| `DamageTest` | As strict | The set-up moved into a helper with the same steps, and a scene was added. |
| `TwoHistoriesTest` | Stricter | Two marks are gone, so those tests must pass, and one also demands the take-over. The revival moved into a helper with the same steps and waits. |
| `ReviveCommandTest` | The design changed | It no longer demands the warning that a blocked shard may have lost commits, since such a shard is now spared. `RevivalOfShardsTest.aSparedShardWaitsForTheNextRequest` shows that the node obeys. No test shows that the command asks for it. |
| `RecentTroubleTest` | Stricter | It runs 20 seeds in place of 3. |
| `RowCacheTest.anEntityThatAForkNeverWrote…` | Narrower, for a reason | It counts what a cache saves, and no longer runs with caches that hold nearly nothing. The limit is the same, on three seeds. |
| `StreamResetsTest` accepts a broken connection | Slightly weakened | After more than 2,048 resets, any `SocketException` passes, so on those runs the reason is not checked. A node without the limit still fails it, since it never closes. |
| `OtherLinksTest.aRiverLosesOneOfTwoChannels…` | Stricter in one way, narrower in another | The link that must stay now also has the table's column, which is the harder case. The link without that column is no longer in this test. |
| `EveryRowTest.aFirstRowIsNoFormatRow…` | Stricter | It adds a file with a comment above its header. |

The other files only gain tests or helpers.

## Merges after a restore

| Test | Verdict | Change |
| --- | --- | --- |
| `RoundTripTest` | Stricter in two ways, looser in one | It now compares merges after increments of histories with garbage, and studies' merges in those: the heir must have every conflict of the original, but for deletions where mirrors take part. Where mirrors take part, it allows the heir a `deleted or collected` conflict more, which [1% of fresh seeds had](../bugs/merge/restored-merges-differ.md) before any change. |
| `HoldsTest.transactionOfANodeThatWasGivenUpCannotCommit` | Restores a demand | It makes the last demand of the removed `RevivalTest.silentNodeIsPassedOver…`, of a node that is retired. |

## The age that a new client is told in a partition

`MirrorFreshnessTest.aNodeThatIsCutOffRefersTheClientOrTellsTheAge` demanded an age of 20 to 60 s for a client whose first transaction came after the cut. Its node cannot tell that from a
[suspension](../bugs/transactions/suspended-node.md) of any length. The client now reads once before the cut, and the same demands are made of it. A client that is new must be told the greatest age.

`LastCopyTest.aFolderThatNamesAReplicaWhichHasLeft…` now keeps its joiner from making checkpoints. It puts an earlier store beside the current log, and on seeds with a checkpoint in between the node rightly
called that an old disk. Its seeds and its assertion are the same.

## The refill after a revival

`OperatorTest` gave the fourteen copies that follow a revival one minute in all. They are made in turn, and took 22 to 28 s in 18 runs on free cores. The test failed there in three runs of the whole suite on a starved machine,
and in none of 35 runs alone. It now gives each further replica that minute, and prints `status` if one stalls. The failed runs kept no logs, so that they were only slow is an inference.

A second reader found that looser: a refill thirty times slower would pass. So `RefillAfterRevivalTest` now holds the same scene to the one minute, in virtual time. The longest of 120 seeds took 20.6 s.
The same reader judged `LastCopyTest`, `SimClient` and `SimTransaction` as strict as before, and `MirrorFreshnessTest` looser only for a client whose first read follows the cut, which is now told the greatest age.

## Tests that were made strict again

| Test | Change |
| --- | --- |
| `StreamResetsTest` | It demands the reason on every run again, and more than 2,048 resets. It sends small lots, each after the last was acknowledged, so that no reset of the connection overtakes the reason. Its calls are well formed, since the node resets others itself, and those count too. 300 runs all ended after 2,064 resets. |
| `RevivalTest.transactionsThatOverlap…` | Transactions now overlap and passes run throughout the ten minutes. Each pass must defer, and the first after them must collect. A new test demands the very next pass if the later transaction is on another branch. |
| `RevivalTest.readAfterTheSweep…` | It makes its demands of a weak transaction again, and also of a strong one. |
| `RevivalTest.linkOrReadThatRaces…` | A read that is answered must agree with its snapshot. |
| `PlacementControllerTest.aHotBranchSpreadsOnlyWhereThatHelps` | It [was wrong on 1% of seeds](fresh-seeds.md). On six nodes its 24 writers now use five. It demands several shards with different leaders in one `status`, and on three nodes one shard. |

Each of the ten bugs that a reviewing model had planted in the consensus was planted again on fd3fb7a1. `LogTrapsTest` caught five, `EntryLogTest` three, and `CatchUpTest` and `OldDiskTest` one each.

## A canal beside a reach between junctions

`CorrectionTest.aReachBetweenTwoJunctionsMovesOnlyItsOwnLink` demanded that a new reach takes over a link that was there before it, which [was the bug](../bugs/import/junction-reach-takes-other-links.md). It now demands that this link stays as it is, beside the same three others.

## The round trip's excuse for a deletion

`RoundTripTest` no longer allows the original a conflict with a deletion that the heir lacks: [its cause](../bugs/merge/study-meets-pruned-remains.md) is fixed. Where the original says `deleted or collected`, the heir may still lack the conflict. That can now be said of a target too.

## A full accept queue

`TransportTest.aFrozenPeerWhoseAcceptQueueIsFullIsStillInReach` is now named `…OthersFilledBeforeTheFirstDialIsInReach`, and is otherwise the same, mark included. A new test beside it has the peer's own dials fill the queue.

Where the heir has a `deleted or collected` conflict, all else in the two results must again be equal. Only the counts may differ, and only if it is the target that is in doubt, since more comes back then.

## Folder format 4

`DataFolderTest` and `DataFormatTest` expect an opened folder to say format 4, and the unknown format that is refused is now 5.

## The twins' excuse for a doubted deletion

In varied histories `Twins` took `deleted or collected` for the twin's `deleted`. It now demands the same words.

## Restores and carried bases

| Test | Change |
| --- | --- |
| `BackupChainTest` | Stricter. Each restore must leave a branch in one layer, and a second random test restores backups that do not go on from each other. The plain first sync that the second reader missed is there since 17f1597f. |
| `RestoredPastTest.tagBelowAForkPointStopsNoRestore` | Joined with `tagBelowAForkPointOutlastsALaterBackupOfMain`, which makes its demand too. |

## The Java client's backlog

`BacklogTest`'s two earlier cases now give `Backlog` a timeout of 2 s, since its grace [depends on that](../bugs/overload/refusals-after-a-kill.md). Their times and assertions are the same.

## Second reading

A model that had not written these changes read them. `BacklogTest` and `TransportTest` are as strict as before, `RoundTripTest` and `Twins` are stricter, and `CorrectionTest` expects another value just as exactly.

## Rival revivals

Two cases of `RevivalOfShardsTest` have more seeds and more demands, and that of a missed split lost its mark: the given-up commits must be in the copies, and every node must end on the live history.
The case of a second revival calls `forkHistory`, since that revival rightly uses the first one's terms again. Members that open after that call are checked only against each other.
A second model read these changes, and those to `RevivedPartnerTest.loseAtPartner`, and found the tests as strict as before.

## Links that an import cannot tell

| Test | Change |
| --- | --- |
| Four marked tests of `OtherLinksTest` | They asked for the right links without an option, from branches that another history leaves too. Their successors in `DoubtfulLinksTest` ask for a refusal, and for the same links after the option. Narrower forms of two stay marked. |
| `SeveralTablesTest` | Stricter. A canal must stay even if a river's row has named its ends. |

## The river's doubtful links, read again

A second model found no test weaker that had passed before. One successor of a marked test, `aReachWhosePropsAreGoneDoesNotLeaveItsLinkBetweenOtherJunctions`, only counted the new link. It now demands the exact links,
after the old one has been removed as the refusal advises.

## Copying a running node's log

`SnapshotTest.aHalfLoadedSnapshotIsFinishedAtRestart` failed once because the node renewed its seal, under another name, while `TestNode.backUp` copied the folder. That helper now lists the files again. No assertion has changed. A second model read it, and found the tests as strict as before.

## Release 0.3.2

| Test | Change | Second reader |
| --- | --- | --- |
| `StagedRoomTest` | It never made a stage, so no fix could pass it. It now merges in small pieces. | At least as strict |
| `RestoredMergesTest.idThatBothUsedAgain…` | It demands no conflict, where it demanded the same ones before and after pruning. | Stricter |
| `LastCopyTest.replaceAWitness` | Only its signature changed. | As strict |
| `LostStampTest`, `RestoredRescueTest`, `RevivedPartnerTest` | More cases, and parts of the set-up moved. | None yet |
| `LostChangeTest` | It connects before a test's timeout of 3 s runs. On a crowded machine, loading the classes had once used that up. | None yet |

## The wait after a boot

A model that had not written [that rule](../design/boots.md) read these changes.

| Change | Verdict | Why |
| --- | --- | --- |
| The campaign's crashes are boots half of the time | Stricter | A lone boot counts as the loss of one node, so weak reads must stay fresh through it. |
| `Nemesis` records the wait for a lost disk as a fault (seed 8168) | Sound | The disk was still unrepaired when the faults ended and its episode was closed. A lost disk beside a boot leaves one voter of three, and the judge has always excused both a lost disk and any two faults. |
| `Nemesis` runs `retire --lost` when `status` asks for it | Too lenient, now narrower | It went on doing so after the disk had been refilled, until another was lost. If that node was later merely down beside a boot, it was declared lost and a wipe was recorded. That hid whether the wait ends by itself. The operator now stops at the repair. |
| The same, for a wait that no boot explains | Narrower, covered elsewhere | The operator would end that wait too. `LastCopyTest.twoNodesThatStartTogether…` and `BootTest.aMajorityOfKilledProcesses…` have no operator, and fail then. |
| `LastCopyTest.aFolderThatNamesAReplica…` boots, where it moved the folder | As strict | Both break the seal, and lose nothing. |
| `LastCopyTest.aMachineThatIsRolledBackWhole…` no longer mends the seal | The design changed, and stricter | A rollback now always breaks it. The witness is frozen for 60 s, in place of 20. |
| `LastCopyTest.aReplacedWitnessKeeps…HasLeftItsGroups` | Stricter | Its mark is gone. Only the set-up's two calls go to another node. |
| `LastCopyTest.aDiskThatComesBack…` and `aDiskThatHasLostWrites…` get an operator | The promise changed | Two disks of three are away or old, which P1 does not cover. They now also demand that `status` asks for the command. All data must still be there. |
| `LastCopyTest.aClusterWhoseFoldersAreMoved…` boots, and gets an operator | Hid a fault, now fixed | No test was left of a move, and [a real one did wait](../bugs/disks/cold-copy-meets-its-tally.md). `ClusterMemoryTest` now demands that it needs no operator. The old test is renamed for what it shows. |

## Two tests that fail on a saturated machine, and are unchanged

`TortureTest.promisesHoldUnderFaults` failed twice for want of progress, at a load of 150 to 220 on 32 cores, with no promise broken. Seed 1383256273 drew `lost-write` at its start. Its three nodes served again 21, 23 and 32 s
into a run of 30. Seed 1006936657 drew `power-cut`, which took 23 s. A plain kill of one partner node took 25 and 13 s in those runs, so the machine's speed is the likely cause.

**Tried and taken back:** not counting the time of faults that kill a majority toward `--seconds`. A model that had not written it showed that it missed the cause, since starting a node only spawns it. It was also less strict,
since three of those faults wait for a commit, and so would have hidden a slow recovery. A sound replacement may leave out only the harness's own holds, and the time from a spawn until the node opens its data.

`LostChangeTest` failed once under that load too. Its scripted node must answer a last try that may have only 150 ms left; the client's `OutcomeUnknown` was right.

## The campaign's excuse for a swept entity

`Garbage` lets a weak commit fail with `Expired` if a sweep had taken the cycle before the transaction read it. It asked the cluster whether that was so, and took any error for a yes, so under a fault it excused a sweep of what was held.
Its question also came later than the read. It now looks into the nodes' stores in the step in which the read returns, and the error must name the very entity that the commit links.

## Two tests of images

`anImageIsBuiltAgainAfterItsNodesRestart` failed on one seed in 24 after the timing of walks changed. Its listings earn an image of entities too, and the three images need seven nodes that lead no fork, where it had six.
The keeper logged that too few nodes had room, as it should. The test now has nine nodes, and restarts them all.

`aDeepWalkTakesFewRoundTripsOnMainAndFarFromItsFork` demanded a path of 79, which its fork's random change lengthens on seed 14. It now compares the path with a listing.

## Tests of tables and indexes

A model that had not written these changes read them.

| Test | Change | Verdict |
| --- | --- | --- |
| `TablesTest.scansHaveAnImageBuiltAndOutlastItsHolder` | The nodes always have room for an image | As strict. The pause and its checks are unchanged, and without an image there is no holder to pause |
| `TablesTest.aQueryThatRunsOutOfTimeSaysSo` | It counts paths without `DISTINCT`, which could meet the memory limit first | As strict: the same timeout and message |
| The two tests of `IndexesTest` that count a search's steps | One replica, since another's first search makes its list | Weaker: a follower that scanned for every search would pass. `withThreeReplicasEachScansOnceAtMost` was added for that |

## Torture's floors

`TortureTest` failed on a saturated machine with `progress: 85 STRONG_COMMITS, of at least 150`. The floors exist so that the other checks have cases to judge, but a fixed time turned them into a demand on the machine's speed.
Lower floors would judge less, and longer runs would cost every machine the time that only a slow one needs. So a timed run now goes on until its floors are met, for at most 5 more minutes. The floors still follow from `--seconds` alone.
Faults go on too, so that the missing work is not done in peace. Revived and abandoned cycles count ahead of their last census, which comes only after the clients have stopped. The verdict still counts the history alone.

The cost is that `progress` no longer notices a store that is merely slow. One that stops still fails it, and `timeouts` and `lag` keep their limits.

## Tests that a shift in timing tipped over

A simulated run draws its workload and its delays from one stream of random numbers, so any new timer gives every seed another history. Cluster version 2 showed which tests pass only narrowly.

A new cluster's shards first learned the version from the duty that retries upgrades, after 30 s, and `RestTest` rightly objected to those entries. Running the duty every 2 s mended that, and tipped over two other tests.
Shards are now founded with the version, which needs neither an entry nor a timer.

| Test | What happened |
| --- | --- |
| `HotForksTest` | With the 2 s timer its one seed had a p99 of 102 ms against a limit of 100, and without it 74 again. The test is unchanged, but that spread is real, and its cause is not traced |
| `ManyNodesTest.manyWorkersFindJustWhatNoBranchReaches` | It demanded several workers of a last dry run, on whatever had survived of a random graph, and one worker was sometimes enough. It now adds 2,000 entities before that run, and also demands several workers of a pass whose result it checks |

## Tests changed for 0.4.1

Models that had not written these changes read them, and did not run them.

| Test | Change | Verdict |
| --- | --- | --- |
| `ManyNodesTest` | As above | As strict |
| `RunningCopiesTest`, `MirrorChecksTest` | They meet the new quarantine, and accept it before their former checks | As strict on the data |
| `TwoHistoriesTest`, `RepositoryTest`, `JobMemoryTest`, `RoundTripTest`, `RestoredMergesTest` | They demanded a bug, or gained checks | As strict or stricter |
| The campaign's `Nemesis` and `Garbage` | The operator follows the manual for a restored disk too, and a sweep is looked for on all of a cycle | Accepted. `Garbage` is slightly wider |
| `RebaseTwinsTest`, new | It keeps the entities that several branches share | Weaker than its first form, since it no longer collects them |
| `SyncThroughCrashesTest`, new | Its fix cut the default from 5,000 chunks and 36 crashes to 600 and 9, at the same rate | Weaker. The full size passed once, and is still to be made the default |
| `ExtremeShapesTest`, new | Its fix raised the client's timeout from 15 s to 2 minutes | Noted, with no verdict |
| `IndexRightsTest` and `test_bolt_faults.py`, new | Their fixes let any error, and an empty snapshot, pass | Weaker. The first now names two errors. Demanding the snapshot that the Python client gets there was tried for the second, and is wrong, since two stale reads need not agree |

Nobody else has checked the longer wait in the new `PurgeAfterRebaseTest`, or the restaged tests of undoing an import.

Nor has anyone checked the last change to `Twins`, which eases it: after a reset it excuses [an unreachable entity that survives a deletion](../bugs/merge/garbage-survives-a-deletion.md), whose cause is not traced.

That easing has since been taken back, and `RebaseTwinsTest` and `SyncThroughCrashesTest` have their full forms again. Models that had not written the further changes read them, and found the tests as strict, apart from these.

| Test | Objection |
| --- | --- |
| `Twins` | Its narrower excuse for a missing conflict also applied to histories without replays, and [has since been removed](../bugs/merge/twins-excuse-too-much.md). Its histories come from a random stream of their own, so every seed plays a new one |
| `test_tls_and_the_loss_of_a_node` | No driver runs with both default settings and Python's `ssl` as it is. Mended: a test beside it does, and is expected to fail |
| Bolt's long query, slow reader and large batch | In the shared scenarios they no longer cover auto-commit. Mended: all three also run in auto-commit, the reader with one row for each fetch |
| The drill in `RepositoryFaultsTest` | It no longer checks the restored data |
| `SyncThroughCrashesTest` | The crashed sync no longer goes through the command |
| `MissedUpgradeTest` | It no longer restarts its survivor |
| `ArchiveIT` | It repeats a command that timed out, after one such failure on a saturated machine that was not traced |

Three of these have been answered. The drill compares the restored data again, before and after the take-over. The crashed sync goes through the command, so the nodes carry its chunks. `ArchiveIT` repeats nothing, and gives its calls a minute, since [its failure](../bugs/commands/start-up-counts-against-the-first-call.md) came of a starved client.

`Campaign` now lets its last, calm read be repeated if it met a sweep of the campaign's own garbage, as the guarantees allow. Seed 9302874 had failed on that.

## Limits that were marked as bugs, and three tests made strict again

The second reading follows the table.

| Test | Change |
| --- | --- |
| `RoutingTest.aRefusalOfStrongWorkDoesNotEnd…`, marked | Now `aDriverThatTheOtherSideHasTurnedAwayIsServedHere`, with the same steps. Weak reads may lag in a partition, and the summary has the age |
| `TransportTest.aPeerWhoseAcceptQueueOthersHaveFilledStaysInReach`, marked | Deleted. It asked a dialler to tell dropped packets from dropped packets. The test before it has the stated behaviour |
| `test_the_javascript_driver_commits_once_if_the_reply_is_lost`, marked | Now counts the commits that the driver sends, and demands that each acts once: two for `executeQuery`, and one and an error for `beginTransaction` |
| `LateFaultsTest.aSecondHeaderThatLooksLikeTheRowsIsRefused`, marked | Now demands that this valid table is loaded as written |
| `FatalCallTest.aFatalCallLeavesAMajorityOfThree`, marked | Deleted: a client that never sent a call to a second node would not outlast one death. Its neighbour now demands exactly two nodes, where it allowed three of four |
| `TransportTest`: large frames, full sockets | Back to the nodes' 2 s of silence, and the setting is gone from `Transport`. They had failed when the machine kept a receiver off the processor, for which the kernel rightly drops the connection. Now that time is measured. A loss fails the test, unless the receiver was off the processor for over 1.5 s on end, and then the transfer begins again |
| `ArchiveIT`, `ExtremeShapesTest` | Back to 10 s and 15 s, now for a whole command or query. The clock is the processor time that a spinning thread gets meanwhile (`FairTime`), which counts waits but not other programs' load |
| `HeapAlarmTest`, `HeapBudgetTest`, `HeapGuardTest` | [Work that is stopped](../bugs/overload/heap-guard-blames-the-harmless.md) expects `Unavailable`. The culprit's final error comes from `verdictOn` |
| `DamageTest` | Its errors name real files, since [the file is tried](../bugs/disks/damage-told-by-its-text.md) |
| `test_tls_and_the_loss_of_a_node` | Its drivers [no longer forget their tables](../bugs/clients/tls-error-spreads.md) by the wall clock. Two new assertions cover drivers that have |

A model that had not written these read them.

| Test | Verdict |
| --- | --- |
| `TransportTest`: large frames, full sockets | Not sound, and replaced. It was an automatic rerun, and its measure took any time off the processor for starvation, also a receiver's own wait for a lock. Now each transfer is played once. The kernel allows 60 s, and each whole frame must arrive within 2 s of `FairTime`; the one of 100 MiB took 0.28 s at a load of 140. The kernel's own limit of 2 s is still tested by the receiver that stops reading. Nobody else has read this |
| `ExtremeShapesTest` | Its queries were timed again, but its commits, forks and one set-up query kept two minutes. They now have 15 s too |
| `ArchiveIT` | Stricter, since the 10 s include the start of the JVM. On a busy machine `FairTime` runs slowly, so it can miss a stall there |
| `FatalCallTest`, the JavaScript driver, `LateFaultsTest`, `RoutingTest` | Each now pins the stated limit exactly. The first two are stricter |
| The deleted test of a full accept queue | Sound. It never passed, so it guarded nothing |
| `HeapAlarmTest`, `HeapBudgetTest`, `HeapGuardTest` | As strict. A real JVM must still give its culprit the final error |
| `DamageTest` | As strict for damage. A lack of rights or descriptors is only named in the error's text, and not brought about, so the tries that would meet one are untested |
| `test_tls_and_the_loss_of_a_node` | Stricter, and the wall clock no longer decides it |
## With stamps on demand

The verdicts of a second reader, a model that had written none of them, follow the table.

| Test | Change |
| --- | --- |
| `StrongStampTest.itHoldsTheCommitThoughThatShardHasJustLostItsMajority` | It was expected to fail, and demanded a stamp that no node can know. Its successors demand the flag in the last reply, and the refusal of a request for the stamp |
| `test_a_results_stamp_sends_nothing_that_could_conflict` | It demanded that a stamp which may trail be shown. Its successor demands that nothing is sent before the look, and that the look confirms the stamp |
| `WeakAvailabilityTest.soDoesATransactionThatTheProgramBeginsAgain` | It was expected to fail. The fix is in the clients, which the simulation does not run, so each client has the test instead |
| Torture's `Attempt` | Half of the strong transactions look at their snapshot only after the end, and three in ten go through `run`. The checker also compares each stamp that is shown with all earlier commits of the branch. Where none is shown, the reads are judged at `readsHoldAt` |

| Test | Verdict |
| --- | --- |
| `itHoldsTheCommit...` | Sound. A flag and a refusal are all that a node can give, and the clients' tests show that a flagged stamp is not shown. A client of 0.4.1 still has the gap |
| `test_a_results_stamp...` | Weaker. The old test also guarded that a result's stamp cannot conflict, which [was lost](../bugs/clients/stamp-lost-after-the-end.md). `test_a_stamp_is_there_after_the_end_though_what_was_read_has_changed` demands it again |
| `soDoesATransaction...` | Sound in two halves: the clients send `after_cut`, and `aSecondRunReadsShardsWithAndWithoutAMajority` shows what it does |
| `Attempt` | Stricter about stamps that are shown. It accepts any error in place of one, so it cannot see a stamp that is withheld without reason. The clients' tests do |

The second reader changed these in turn, and they have had none.

| Test | Change |
| --- | --- |
| `AttemptTest` | Its reader is in `run`, since outside it asking for the stamp no longer conflicts. The assertions are the same |
| `TrailingSnapshotTest` | Three tests of stamps outside `run` now have a silent shard, without which those are confirmed at once. The transaction that shows no stamp escapes `run` inside a list |
| `test_a_readers_stamp_can_be_had_after_its_end_until_what_it_read_changes` | It demanded the `Conflict` that was the bug. Its successor demands the stamp |
| The campaign's judge | Any confirmed stamp must hold every earlier commit, on any number of shards. An unconfirmed steady one is excused in a cut, where a node now does without the barrier |
## The simulation after 0.4.1

A model that had written none of them read the four changes that had settled failed seeds of the campaign.

| Seed | Change | Verdict |
| --- | --- | --- |
| 7104869 | The operator also gives up a restored disk | Sound. It acts only if `status` asks and another node has booted, and every check of the data still follows |
| 7108322 | `Expired` is excused if any entity of the cycle was swept | Sound. One commit takes a cycle, which is checked too, and the excuse needs a weak read and a cycle that was due |
| 9302874 | The last read is repeated after a sweep | Too wide: it believed the message, any number of times. The named entity must now be gone, and may be named once |
| 9404314 | Stale weak reads are excused from a disk's loss to `retire --lost` | Too wide, as was the rule before it, which excused them during any loss of a disk. That is the trouble of one node, and now excuses nothing. Only the time does in which another node has booted and still waits |

It also made these changes, which nobody else has read yet.

| Test | Change | Verdict |
| --- | --- | --- |
| All of the simulation | [New random sources](../design/random-sources.md) | Every seed plays differently. No seed or limit was changed |
| The campaign | The operator also answers a wait for a disk that lost its last writes | As for 7104869 |
| `WritesTest` | No new fault begins once a step has waited for 40 s | It demanded progress without a majority. The step must still end within 60 s, and the model is the same |
| `@KnownIssue` | Each seed that fails must match the mark, where one match excused all | Stricter |
| Marks in `ContentionTest`, `LaneTurnsTest`, `SlowNodesTest` and `MergeTwinsTest` | Each names its assertion | Stricter. One had also matched a refusal before the kill, and one any failure at all |
| `UnseenRollbacksTest`: unequal snapshots | The only error allowed is the quarantine, and the branch must then take commits | Stricter. Any error had passed |
| `MissedUpgradeTest` | Runs with and without a restart of the survivor | Restored |
| `RebaseTwinsTest` | Collects before a wait for a quota only if one has gone before | Restored. The reason for that collection holds, since two waits outlast retention. But the first wait now meets garbage and old stamps again |
| `RoundTripTest` | A later merge that only the heir doubts must otherwise equal the original's, and at most four and one in twenty may be such. One that both doubt is made and compared | Stricter. All were skipped, uncounted |
| `ReadsWithoutCatalogTest.norAStampThatWasPrunedMeanwhile` | The node without the catalog does not lead the shard | As strict. In half of the seeds it did, so nothing was pruned, and it gave the right answer where the test demanded a refusal |
| `ExtremeShapesTest.aQueryOfManyBranchesDoesNotCrowdItselfOut` | Each branch's query has 15 s. A first try gave that time to all 16 together, which no call's timeout had ever demanded, and they took 17.5 s |
| `CarrierTest.aNewMirrorIsSpread…` | Each copyset must hold several shards, and one shard may lie between two | Stricter in the first, looser in the second. In seed 2 the balancer began to move a shard while the spreading was half done, which nothing forbids |

A second model has since read the four of these that were loosened or restaged, the last row of `RoundTripTest` below among them.

| Test | Verdict | Why |
| --- | --- | --- |
| `RoundTripTest`, a branch that was restored alone | Too wide, now narrower | The reason covers a doubt about a deletion. The excuse also covered a refusal for a missing base, and held for any deleted mirror. It now needs a restore's mirror, and allows only the doubt. It still holds for every merge of such a heir, not only for those of that branch |
| `CarrierTest` | Too wide, now narrower | The reason is a move, but the one shard could lie on any nodes. They must now all belong to two of the copysets |
| `WritesTest` | Sound | No promise bounds a wait while faults overlap without end. Faults are unchanged until a step has waited for 40 s, the step keeps its limit, and every answer is still compared with the model |
| `ReadsWithoutCatalogTest` | Sound | The assertion is the same, and the scene now always has the pruning that it is about. If the lead moved to the starved node, the test would fail, not pass. Nothing checks the answer of a starved leader |

## Import in 0.5.0

| Test | Change | Second reader |
| --- | --- | --- |
| `SeveralTablesTest` | It demanded that a named table is never refused, which is what let [a renamed one](../bugs/import/correction-under-a-second-name.md) fork a river. It now allows that one question, only where its model finds no link of the table at the rows' reaches and a row that repeats a stored link. The check of the links is unchanged, and the answer excuses none | As strict as the new rule allows. The model decides from the graph before the import, and the message must be that question |
## The memory that publishing draws

`JobMemoryTest.publishingWaitsForMemory` was expected to fail, and went on failing after the fix. It created its entity with all props, which makes one record, so no chunk's bound cut the entity and publishing read nothing. The props are now set in a second commit. The assertion is the same.

A second model found it as strict: with the old `RunWriter`, the new staging fails. That model also read the swap of the two splits in `StuckJobsTest`. It is sound, since a child shard's log does need its parent's journal, and no limit changed.

## Merges of reused ids, in 0.5.0

A model that did not write these has read them.

| Change | Why | Verdict |
| --- | --- | --- |
| `Twins` reverts with `revert_all` | A tag that never saw the log now makes a revert ask for it. `ImportRangeTest` covers that refusal. | As strict on results. It no longer shows that a revert between old tags is accepted, which `oldTagsUndoAnImportThatWasAloneAndWhatCameBeforeIt` still does |
| `Story`'s twin has the default retention | With 30 s it collected too, once a test let time pass. | Stricter: the twin is now truly without collection |
| The two tests of `ReplaysOverRemainsTest` on ids from before the upgrade run on a cluster of version 1 | A cluster that always had the marks trusts them. Each now also runs after the upgrade, and after a restore. | Stricter. One had accepted any conflict. Neither had a mark that travels to another cluster, which was a wrong answer and now has a test |
| The test of an old reach that moves at both ends demands an `unsure` conflict and both links | It demanded one link, which no merge can give without dropping unrelated ones. | As strict for the new rule. It names the conflict, and checks that nothing is committed and that shared keys still merge |
| `StoryTwinsTest`, which is new, ends a story at a conflict too many | The two clusters then take different ways. | Too wide: merges that always listed a conflict would have passed. At most three stories and a fifth may now end so |

# Tests that changed with joint consensus
## With the lease for commits, and the quarantine after a boot
| Change | Why |
| --- | --- |
| `Twins` reverts with `revert_all` | A tag that never saw the log now makes a revert ask for it. `ImportRangeTest` covers that refusal. |
| `Story`'s twin has the default retention | With 30 s it collected too, once a test let time pass. |
| The two tests of `ReplaysOverRemainsTest` on ids from before the upgrade run on a cluster of version 1 | A cluster that always had the marks trusts them. Each now also runs after the upgrade, and after a restore. |
| The test of an old reach that moves at both ends demands an `unsure` conflict and both links | It demanded one link, which no merge can give without dropping unrelated ones. |

## With joint consensus, the lease for commits, and the quarantine after a boot

The verdicts are those of a model that wrote none of these changes. That on `RoundTripTest` is its author's.

| Test | Change | Verdict |
| --- | --- | --- |
| `Group` and `Chain`, under `SimReplicationTest`, `OldDiskTest` and `ChangesOfVotersTest` | Half of their additions are now replacements, which stay joint until a later change. So each seed plays another history | Sound. Plain additions are half as frequent, and every check is the same |
| `SimReplicationTest.aHealthyMajorityGoesOnThoughAllOtherFaultsStay` | It heals a least quorum, where it healed half of the voters and one more. That is the same set unless the voters are joint. Seed 24 had failed with three of five joint voters, who need not be a majority of either four | Sound. The set that it heals is minimal, so no test got more healthy voters than it needs |
| `MissedChangesTest.soItDoesThoughItsLeaverWasDown` | It looks for the repair every 10 ms. It looked every 2 s, and on 2 of 30 seeds missed a repair of 1.6 s altogether | Sound. The limit is the same |
| `StallsTest`, `CopiesWithoutRoomTest` | Their two marked tests demanded what P1 forbids. They now demand the wait, the words of `status`, and the way out | `CopiesWithoutRoomTest` is sound. `StallsTest` asked only for a leader after `retire --lost`, which a branch left in quarantine satisfies. It now commits and counts the entities |
| `RoundTripTest` | What it allows a heir with mirrors, it also allows one with a branch that was restored alone | Looser. Seed 9 met [an open bug](../bugs/sync/heir-lacks-unpinned-bases.md) in that form, which now has a marked test |
| `BootTest`, `BootOverlapTest`, `LastCopyTest`, `LostNodesReturnTest`, `PowerCutTest`, the campaign's operator | They accept the branches that `retire --lost` now quarantines, and then make their former checks |
| `Admin.revive` | It repeats the request while the reply names a wait, as the command does |
| `RevivalOfShardsTest.soDoesItForAClientThatWritesAsSoonAsTheCutHeals` | No longer marked. It runs on six nodes, and the lost ones hold no replica of the catalog. On three or five they could be its majority |
| `ShutOutNodesTest` and `MissedChangesTest`, the three tests of a key that was taken back | They run at cluster version 2, since 3 refuses that. `RetiredKeyTest` brings the host back with a new key |
| The marked tests of `LimitsOfRevivalTest` (two), `RevokedTokensTest` (two) and `UnheardOutagesTest` (one) | They demanded what no node can know, and now check the stated behaviour |
| The two marked tests of a resume with memory, and that of a client suspended with its node | Deleted. The first two restarted a process under a whole seal, which shows nothing of the generation counter. `TrueSnapshotsTest` has the third case |
| The campaign's clients | Once its operator has declared a node lost, they take a quarantine for `Unavailable` |

## After the first full run of 0.5.0

| Test | Change |
| --- | --- |
| The campaign's users | They [send a new request](../bugs/recovery/campaign-repeats-a-refused-change.md) after a quarantine has refused one. `LateCopies` accepts that refusal, but only in a run whose operator has declared a node lost |
| `HotForksTest` | Marked as a [known issue](../bugs/overload/hot-shards-pass-from-machine-to-machine.md), so it no longer guards the settled p99 |
| `ContainmentTest.aMachineWithPackedLeadersFreezes` | Marked as a [known issue](../bugs/replication/some-shards-elect-late-after-a-freeze.md), on four seeds, so it no longer guards the slowest edit while the machine is frozen |
| `TortureTest` | Divided into three classes, with the same cases |
| `ContentSizesTest` | It once read a size of 0 on a saturated machine. It asked a node that it had only just started, and took the output of a failed command for a complete answer of 0. That is the likely cause; the output was not kept. It now waits for the node, and fails with the command's error |
| `BootTest`, `BootOverlapTest`, `LastCopyTest`, `LostNodesReturnTest`, `PowerCutTest`, the campaign's operator | They accept the branches that `retire --lost` now quarantines, and then make their former checks | Sound. The quarantine is the new behaviour, and no check of the data has changed |
| `Admin.revive` | It repeats the request while the reply names a wait, as the command does | Sound. `CommitLeaseTest` checks the wait itself |
| `RevivalOfShardsTest.soDoesItForAClientThatWritesAsSoonAsTheCutHeals` | No longer marked. It runs on six nodes, and the lost ones hold no replica of the catalog. On three or five they could be its majority | Narrower than the marked test, rightly. `LimitsOfRevivalTest` has the other case |
| `ShutOutNodesTest` and `MissedChangesTest`, the three tests of a key that was taken back | They run at cluster version 2, since 3 refuses that. `RetiredKeyTest` brings the host back with a new key | Sound. `ShutOutNodesTest` has the refusal at version 3 |
| The marked tests of `LimitsOfRevivalTest` (two), `RevokedTokensTest` (two) and `UnheardOutagesTest` (one) | They demanded what no node can know, and now check the stated behaviour | Sound, but what clients do with a retired key had no test at all. It now has a marked one |
| The two marked tests of a resume with memory, and that of a client suspended with its node | Deleted. The first two restarted a process under a whole seal, which shows nothing of the generation counter. `TrueSnapshotsTest` has the third case | Sound. No test runs under a hypervisor, so `ResumedMachineTest` with its file is all that is left of the first two |
| The campaign's clients | Once its operator has declared a node lost, they take a quarantine for `Unavailable` | Too wide. From the first declaration on, the operator accepts every quarantine, so a false one after a later power cut would pass |

The reader made one change of its own: `UnlistedSplitTest` asks a fixed node for its split, since a new case keeps another node from the catalog.

## For release 0.6.0

A model that wrote none of these changes read them all.

| Test | What changed, and why |
| --- | --- |
| `BatchingTest`, the test of a patient read | Reads are [no longer held](../design/short-waits.md). In the same scene it now demands that one takes at most 1 ms more than a waiting client's, also while the disks are stuck |
| `BackPressureTest`, the test that upkeep takes a quarter of a busy store's time | Deleted with that rule. The [pacer](../design/pacer.md) sets the share now, and `PacerTest` checks only the pacer. **Weaker:** the store's own yielding has no test |
| `CopiesWithoutRoomTest.aNodeStartsThoughItHasNoRoomToFinishLoadingACopy` | The old case runs unchanged at cluster version 3. A second demands that a copy which came [as a parcel](../design/content-packs.md) is kept, since it needs no more room |
| `FullDiskTest.aCommitLargerThanTheRoomThatIsLeftIsRefused` | Its MiB of content is random, where it was zeros. Those are now compressed before the log, and fit |
| `ScrubTest`, `CollectionTest`, `ContentSizesTest`, `OldStoreTest`, `DataFolderTest` | They name `.pack` for `.blob`, a table by its new number, and format 7 as the unknown one. `ScrubberTest` runs on both kinds of file. **Weaker:** no test mends a damaged `.blob` any more, which an upgraded store may hold |
| `EntityImageTest.whenAllHoldersAreLateFewReadsGoToTheShards` | It compared calls to shards with calls to holders, which carry more reads. It now demands that the shards get under a fifth of the reads. Stricter: the code that it had passed on 39 of 40 seeds failed it on 28, and was [changed](../design/image-before-the-night.md#late-holders) |
| `PackingTest` | A lane has [24 places](../design/slow-leaders.md) for new forks, not 48. The counts of forks and lanes follow from that, and are as tight as before |
| `HotForksTest` | Still marked, for [another cause](../bugs/overload/hot-shards-pass-from-machine-to-machine.md). It plays three seeds, since some pass |
| `torture --disconnected`, the stamp of a pipelined strong transaction | It may be withheld, as the guarantees allow beside a silent shard. One that is shown is judged as before, and without that option nothing has changed. **Weaker:** withholding passes there even when no shard is silent |
| `DeadNodeTest.withoutASilentMachine…` | Stricter: the node that comes back is now kept from the catalog while it reads |
| `ContainmentTest.aMachineWithPackedLeadersFreezes` | Marked anew, for a jam on the successor's machine. The same seed has missed the edit p99 and, after later fixes, the strong one instead, so the mark was moved to that. It excuses any strong p99, also after the return. The checks of the slowest edit, which it was marked for before, now come first and count |
| `CarrierTest` | Its command has a worker for each partner node, where it had four. **Weaker** in the case with crashes, which has three; its assertions are unchanged |
| The campaign's studies | After a quarantine, a study may end at [one new refusal](../bugs/merge/older-base-hides-a-conflict.md). Any other error still fails the run, and the judge is unchanged |
| The campaign's bound on weak lag | It must hold while only one node is in trouble. On seed 132 two others had booted while that one was away, over 5 s before a read, so their shard still waited for it, and the read said that it was 17.5 s old. [The guarantees](../../docs/reference/guarantees.md#p4-weak-reads-are-recent-and-survive-partitions) allow that. A boot while another node is stopped now counts as trouble until that is back. The read must still report its age, and the seed's run is unchanged. A second reader agreed that the test was wrong, and had the excuse narrowed to nodes that are really down. **Weaker:** in such a spell, branches with no waiting shard are excused too, and so is the check of a steady snapshot's stamp |

## The console's order

| Test | Change | Verdict |
| --- | --- | --- |
| `TrueValuesTest.numbersSortExactlyWithNanAboveThem` | Null comes first in descending order | As strict. Columns now sort as `ORDER BY` does |
| `LargeClusterTest` | One of the 999 running nodes is slow | Stricter |
| `PartsTest.aFileThatChangesWhileItsPartWaitsIsRefused` | The refused import now leaves only root, where it left an entity too, since parts [load by files](../design/loading-by-files.md). Stricter |

## With promises by heartbeat

| Test | Change | Verdict |
| --- | --- | --- |
| `QuietShardReadsTest.aStrongReadWaitsForItsProofAndItsEntryTogether` | One follower is down | As strict. With all voters up, most such reads now need no entry |
| `LocalClusterTest`'s search for secrets | It passes over a file that a running node has just renamed | As strict. It had failed once on `flushed.new` |
| `WideCommitTest.aForkCallsNodesAndNotShards` | The second fork comes after 2.3 s, and not 0.3 | As strict. In a stream it now makes none of the calls that the test counts |
| `Night.watchForLostLeaders` | It compares leaders with the newest catalog, and not with one that is up to 50 ms old | The test was wrong. It took a handover that the controller had asked for 17 ms earlier for a lost leader, on seed 7 of `thriceTheCapacityIsOfferedToColdNodes`. A second reader agrees. **Slightly weaker:** a real loss is missed if the catalog names another leader before the next look, within 100 ms. The older catalog had that gap too, but a shorter one |
| `HotForksTest.placementSettlesSoon...` | Three seeds at a time, up to 12, until one fails. It was 3 in all. Its mark also names a fork that is divided needlessly | **Partly looser.** The mark excuses a second assertion, whatever makes it fail, so this test no longer guards against needless division. One failure in 12 seeds now keeps the mark, where it took one in 3. The limits are unchanged, and a refusal still fails the run |
| `EntityImageTest.aHolderThatComesToLeadForks...` | The forks get a load | The promise changed. It now also demands that the part stays while they are idle |
| `EntityImageTest.withoutContent` | A read without content must also give the content's size | Stricter. Replies have gained that field |

## Tables

| Test | Change | Verdict |
| --- | --- | --- |
| `ParquetTest.aRowGroupThatCannotFitIsRefusedByName` | Removed | Outdated by design, and stricter for that file: it must now be read in the same heap, in `soMayARowGroup`, which was a known issue. **Weaker** in that nothing demands a refusal by name of what still cannot fit. [Large values late in a dictionary](../bugs/import/wide-parquet-rows-fill-the-heap.md) are such a case, and a known issue |
| `test_own_values_after_a_change_of_type` | Its mark is gone. It has five props and two types | **Half fixed, half a weaker promise.** A type that is changed and changed back is now judged rightly. But the old test demanded that a prop which is created again with its inherited value counts as the fork's own, and the new one demands null. With an unchanged type, that had worked before. The guide says so, and it is a known issue. A second reader found no fault in the code against the new meaning |

## An image's holders

| Test | Change | Verdict |
| --- | --- | --- |
| `PreparedImageTest.aHolderThatComesBack...` | Scans are allowed again at the end if a holder leads one of the two forks | The test was wrong on 4 seeds of 60. The silent holder was taken back, but the other then rightly gave its part up for its busy fork. The answers are checked as before. **Looser than it need be:** scans are allowed on 17 seeds of 40, where a holder that is never taken back could go unseen. Of the two usual seeds, only the second is as strict as before |

## A branch's count of commits

| Test | Change | Verdict |
| --- | --- | --- |
| `ActivityTest.aBranchShowsItsOwnSizeRateAndLastWrite` | The stores are flushed before the crash | Looser by itself, which hid [a bug](../bugs/recovery/restart-forgets-counted-commits.md). So the scene without the flush stays too, as a known issue, and a third test bounds the loss |

## Stuck large deletes

| Test | Change | Verdict |
| --- | --- | --- |
| `StuckJobsTest.largeDeletes` | Its hubs have 31,000 links, not 24,000 | The test was wrong, on 8 seeds of 24. A delete is staged only if records are left once 4 MiB of tombstones are in memory, about 13,200 links, and a page has up to 16,384. With small caches the last page could cross that limit, so the delete rightly committed in one piece and was never stuck. Now it is always staged; the assertions are the same. A second reader of the diff agrees |
| `OverloadedNodeTest.allThatAreRefusedAfterALongWaitAreTriedAgain` | Its 300 commits went to six branches for a while, and go to one again | Restored by a second reader. It had shown [a fault of the gate](../bugs/clients/gate-holds-a-sound-shard.md), which took an idle shard for a silent one. It is now skipped if the machine takes over 200 ms to make the commits; `ShardGateTest` has that burst without a real clock |

A model that did not write this change read it, and found the test as strict as before. Only the number of links differs. The healthy delete is larger too, and has the same 5 s; both stuck ones must still be waiting when it ends. It passed 12 seeds.
| `OverloadedNodeTest.allThatAreRefusedAfterALongWaitAreTriedAgain` | Its 300 commits go to six branches of the node, where they went to one | As strict. It needs all 300 at the node, and [the gate](../design/client-shard-gate.md) holds some back on one branch that serves none. Only its author has checked this |

## Chunks behind a lost copyset

| Test | Change | Verdict |
| --- | --- | --- |
| `CarrierTest.noChunkWaitsBehindShardsThatHaveNoMajority` | The mirrors are made before the copyset loses its majority, and filled afterwards | New layers now avoid such shards, so no chunk was stuck any more. Three of nine are stuck again, and the assertions are the same. A second reader of the diff agrees |

## Hot forks

| Test | Change | Verdict |
| --- | --- | --- |
| `HotForksTest.placementSettlesSoonAndDividesOnlyTheForkThatNoLaneCanCarry` | No longer marked. It plays three seeds, of which all must pass, where it had played up to twelve until one failed | The scene and the limits are the same |
| `Scenarios`, the simulated night's client | It reports the work that waits at a full network card as `Begin.held_back`, as the Java client reports its backlog | The load and its timing are the same |
## Nodes and clients before 0.4.1

| Test | Change | Verdict |
| --- | --- | --- |
| `IndexUpgradeTest` | Deleted | It tested only a [gate](../design/oldest-release.md) for nodes of 0.4.0. `FirstVersionTest` makes an index at that cluster version |
| `test_an_index_command_whose_reply_is_lost_acts_once[False]` | Deleted | It played a client of 0.4.0, and was expected to fail. The other case is unchanged |

## The long beat

| Test | Change | Verdict |
| --- | --- | --- |
| `BatchingTest.pipelinedCommitsGetTheLongBeat` | Its client connects to the lane that leads the shard, where it took any lane of that node | The test was wrong on 8 seeds of 20, which had exactly twice the entries. The beat follows a lane's own clients, so commits that another lane passes on get the short one. The limit is the same, and 60 seeds pass |

A model that did not write this change read it, and found the test as strict: the load, the times and the limit are the same, and 25 fresh seeds pass. The Java client does follow a node's hint to the leading lane (`Route.lane`).
Before, the seed chose the lane, so the test never pinned what commits get that another lane passes on. It still does not.

## A second reading of the tests for hot forks and lost copysets

A model that wrote none of these changes read them.

| Test | Verdict |
| --- | --- |
| `HotForksTest` | As strict: the scene and the limits are the same. Three seeds are little to end a known issue with, so seeds 4 to 7 were played too, and passed |
| `Night` | Lost only a method that nothing calls |
| `Scenarios` | As strict: the same transactions at the same times. It reports held-back work for full cards, where the Java client does so for refusals, so it does not test that client's count. One failure's message no longer names the branch |
| `CarrierTest.noChunkWaitsBehindShardsThatHaveNoMajority` | As strict: it still demands three stuck mirrors of nine, and all records of the other six |

## The fixes of losses, leases, loads, files, memory, merges and tables

Five models that wrote none of these changes read them, each for one area. They judged by reading, and ran few of the tests.

| Change | Verdict | Why |
| --- | --- | --- |
| `HeapGuardTest` no longer slows down; `UnlistedSplitTest` and one case of `MergeTwinsTest` lost their marks | Stricter | |
| `CommitLeaseTest`, a peer that knows of the revival | Narrowed, now restored | It had dropped "refused, or kept" |
| `SmallHeapTest.deletedForksCannotFillTheHeap` | Weaker, now made up for | Live forks now cause its refusal. `CatalogRefusalsTest` has deleted ones alone |
| `RefusedLabelsTest`, replaced by a case of `FullCatalogTest` | Narrowed, now restored | It demanded a refusal that the new limit rightly lacks. The replacement had dropped the repeated sync |
| `WriterListsTest` | As strict | Its size came from a formula that is gone |
| `PlainStore`, the model of files | Stricter | It let a deletion beat a write of fill values |
| The test of a file with another size than its chunks | Stricter, with a gap | It demanded that a frame damage a file. No test asserts the reader's advice to revert any more |
| `MergeHistoryTest`, a merge whose base is lost | Stricter | It demanded a refusal within retention |
| `RulesTest`'s model; `StuckJobsTest`'s order of splits | Stricter | A parallel link on a cycle is new, and the silent shard has a child again |
| `BootTest`, weak reads while a replica waits | As strict | One half demanded old reads with all nodes connected |
| The campaign's excuse for a wait after a boot | Stricter | It holds only beside a crash or restart |
| `WindowTest` | As strict | The floor above one call was the bug |
| `OlderShardsTest` | As strict | It expects a kept stamp with an exact graph, in place of none |
| `BootOverlapTest`, five replicas | The promise changed | Two lost nodes must now be named in one command |
| `LimitsOfRevivalTest`, a shard without a replica; `KeptStampTest`; `OldShardTest` | Stricter | |
| `UnseenRollbacksTest`, the shards that only stop waiting | As strict | The replicas now show that it is not founded again |
| `RollbackModelTest`, as it grew | Weaker in two ways | It compares answers later, and a refusal for want of a replica ends a seed unchecked |
| `HotForksTest`, and `CarrierTest` with a node down | Weaker | Both became [known issues](../bugs/overload/tests-that-passed-by-their-seeds.md), with their limits unchanged |

Nobody but their author has judged these: the driver's resolver in `test_tls_and_the_loss_of_a_node`, which makes that test's claim weaker; the two calls of `forkHistory` in `LostNodesReturnTest`; the refusal that `BlindWriter` now accepts for a `DELETE` of chunks alone; the apostrophe in `test_text_in_a_csv_is_no_formula`; and the last reads of mirrors in `torture`.
