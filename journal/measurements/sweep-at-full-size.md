# Why the pass that removed the garbage took 285 s on 1,000 nodes

**Question.** In [the third run](whole-test-full.md) (3164cb16e) one pass removed 400,000 entities in 285 s, against a limit of 30. A wide commit [now follows changed leaders](../bugs/collection/wide-commit-never-meets-all-leaders.md). So what did it wait for?

**Answer.** Not for deletions: none had begun when the night ended. The pass failed twice, and threw away a finished mark each time. Those attempts took 189 s. The third took 96 s, so the limit is missed without any failure too.

All five have been [worked on in the simulation](#what-has-been-done); the times across machines are in [the whole test](whole-test-full.md). Seconds count from the start of the night.

## What the coordinator's log shows

`PassRun` logs the sums of its steps every 10 s, and these are their differences.

| Seconds in | Attempt 1, from −3 | Attempt 2, from 51 | Attempt 3, from 186 |
| --- | --- | --- | --- |
| The pause before it, and prepare | 0.5 | 2.2 | 2.6 |
| Scan | 2.9 | 25.8 | 13.5 |
| Trace | 39.0 | 19.9 | 19.5 |
| List the suspects, and look up their ids | 1.0 | 7.6 | 6.0 |
| No step | 10.0 | 3.6 | 1.0 |
| Survey | | 76.8 | 11.9, and not yet over |
| After the last line, at second 241 | | | 41.7 |
| In all | 53 | 136 | 96 |
| Its end | `timed out waiting for a majority of the shards of 'main'` | `no majority of shard 5125 can be reached` | 400,000 collected |

The nodes' logs end at second 247. So the rest of the survey, the flags, the fence and the deletions are one unknown of 42 s, all after the load had stopped. **This run does not show whether wide commits pass beside the night.**

## 1. A barrier needs a moment in which no leader changes

**Shown.** Attempt 1 failed 10.0 s after it had the suspects, and before it looked up an id. The only such wait is `PassRun.latestStamp`, whose stamp serves just the report of removals.
`main`'s shards got a new leader 67 times in those seconds, at least once in each, and 19 times a second over the night.
`Barriers.close` asks all 4,096 shards for their clocks, has each log an entry, and begins again on all of them if any one term differs between the two.

**Inferred.** Every try met a change. Tries are not counted, and one shard that was slow for 10 s would give the same message. It is the wide commit's bug, in the other call that goes to all shards.
A round of a sweep passes at least four barriers, and a deletion one more after each conflict. Every other caller of `Views.latest` on `main` is exposed too.

**Fix, in `Barriers`.** The proof that a clock was no deposed leader's is needed once for each shard, and not for all at once.

1. Keep the clock of each shard whose term was the same in both answers. Repeat both calls for the others only, by range, so that the halves of a split are both asked.
2. If the highest proven clock is above a stamp that some shard has closed, close it there too. That needs no comparison of terms, since a logged entry binds later leaders.

Whether `ForkClosings`, which closes for forks, gives that last promise must be checked first. The fix changes the messages of a path that snapshots rest on, so it needs the campaigns too.

**Test.** `WideCommitAmongElectionsTest`'s scene, with 64 shards and a new leader every 70 ms, but delaying `ADMIN_COMMAND` by 200 ms. `Views.latest` must return, and hold every commit acknowledged before it. A twin cuts off a leader that has given its clock.

## 2. One failure of a sweep costs the whole mark

**Shown.** `PassRun.run` repeats `attempt`, which closes its `Mark`. The first mark was whole when the barrier failed, and making the second took 47 s.
The delay also moved the survey from about second 45 to second 110, and so into the partition.

**Fix, in `PassRun.visitAll`.** Repeat a branch's sweep after a transient failure while the mark is open, and mark again only if that is beyond repair. It is safe, since `Advice` may be wrong in any way and `Deletion` trusts nothing before it.
Take the report's stamp from the round's snapshot, which saves a barrier. This is the smallest of the fixes, and comes first.

**Test.** Beside `WorkerFaultsTest`: when the phase becomes `SWEEPING`, deny one shard of `main` its majority for 12 s. All garbage must go, and `mark.begin` must be sent for one mark only.

## 3. A mark gives up its repair sooner than a partition ends

**Shown.** The survey was 12 s old when the hosts were cut off, one with a worker among them. At second 128 the mark began to replace it. That scan ended after 15.2 s, which is `MarkCalls.TIMEOUT_MILLIS`, and no trace followed.
Shard 5125 is one of the forks'. Two of its three replicas were cut off, and the other side had no leader for it from second 123 to 157. A replacement scans every shard of every branch.

**Inferred.** The mark gave up at this first timeout because `Mark.PROBLEMS_MAX` is 2 for its whole life, and the trouble with a worker that it logged at second 75 had been the first.

**Fix, in `SliceLoader` and `Mark`.** Put a range whose shard is unavailable back at the end of the list, and keep what is loaded. Give up only after a minute without progress, and count only problems in a row.
Better still, let the survey do without the workers. `ComponentSearch` asks them only which neighbours are unmarked. On a branch without a parent those are the suspects, which the coordinator has, and could send as a filter of under 1 MB.

**Test.** In `WorkerFaultsTest`: at the first `sweep.survey`, cut off one worker and the majority of a fork's shard for 30 s. The pass must end without a second mark.

## 4. A survey that cannot succeed goes on for 43 s

**Shown.** The repair had failed by second 144. The pass heard of it at second 186, half a minute after the partition had healed.

**Inferred from the code.** All of the about 48 requests were under way at once, and `Parallel` waits for those. Each fails on two members of the `Crew`, which ask the lost worker, and then queues for the coordinator, which runs two at a time.
There it reads 1,000 entities before it asks the mark and learns that it is beyond repair. 24 turns of 1.8 s would give the 43 s.

**Fix.** `Mark.finishedPlan` throws `beyondRepair`, so that `Sweep.survey` fails before it reads. `Crew.share` sends nothing more once a request has failed for good.

**Test.** The scene of 3, with the shard lost for good and dozens of requests. Once the repair has failed, the coordinator must begin no further survey's read.

## 5. Without a failure it still takes three times the limit

Attempt 3 had a mark of 35 s. The last two marks before the night, which found nothing, took 49 and 31 s.

| Step | Shown | Inferred, and what to try |
| --- | --- | --- |
| Trace, 20 s | A worker used about 0.3 cores, four fifths of it on its lanes, and received about 5,500 packets a second, where another node had 300. Its other threads took 1.3 s, far below the pacer's floor | It waits for rounds of small messages between 55 workers, on stalling machines. Count the rounds and time each `TraceStage` first. Then try fewer workers: `Staffing` fills only a quarter of each budget |
| Ids, 6 s | | `Naming` makes one call to each shard for each 170,000 suspects, so 12,000 here. Bundle them by node |
| Survey, over 12 s | Twice | Each member reads 8,333 seeds in over 20 lots, one after the other, and each lot waits for the slowest of some 400 shards. Keep several lots under way |

Only a run across machines can time these. One machine can count their rounds and calls, as `CostTest` does.

## What it cost the others

A pass was running throughout, so there is no true baseline. The nearest is seconds 170 to 186, when only the lost survey of 4 ran. Earlier seconds belong to the cold start and the faults, and cannot be divided.

| Seconds | The pass | Busy cores of the 200 hosts | Strong transactions on `main`, median and p99, ms | Weak edits' p99, ms |
| --- | --- | --- | --- | --- |
| 170 to 186 | Nearly idle | 265 | 33, 290 | 79 |
| 186 to 200 | Scan | 308 | 37, 730 | 260 |
| 200 to 222 | Trace | 290 | 35, 250 | 92 |
| 222 to 229 | Ids | 269 | 33, 430 | 140 |
| 229 to 240 | Survey | 278 | 33, 340 | 110 |

- **Processor time.** The nodes' processes used 156, 169, 160 and 154 cores in the four periods of 20 s from second 158. That makes about 370 core-seconds for the third mark, and the hosts' counters make it 800 to 1,150.
  If the other two cost the same, the marks were 2 to 3% of the nodes' 45,000 core-seconds in the night. The pass is not why the cores miss their limit.
- **The tail.** The scan is felt: the strong p99 was 1,900 ms in second 190. Nodes handed over their shards for lack of processor time in that second, but one also came back in touch then, so the scan may not be the only cause.
  The trace is not felt. With the pass nearly idle the p99 is still 290 ms, so mending the pass will not bring it down.

## What has been done

**The barrier (1)** follows the plan above. A first try that meets no change sends what it always did. Later tries ask only the shards that are not yet proven, and one more call then closes the final stamp on all.

- *It holds every acknowledged commit.* Each shard has given a clock after the barrier began, and then shown a majority in that term. The stamp is at or above all those clocks. A proof is kept by shard and range, so both halves of a split are asked again.
- *No commit joins it later.* Every shard closes the final stamp itself. `ForkClosings` either logs it or promises it under the applied ceiling, above which a successor begins. The old code relied on the same for any election after its second call.

**The sweep (2)** is tried up to three times with the same mark, and a pass repeats at most 96 sweeps. It is not repeated in a dry run, by a replaced coordinator, or once the mark is beyond repair.

The reason given above for its safety was incomplete. `Deletion` checks only its own branch, so what only a fork reaches is kept by the mark alone.
The repeat is safe because it adds no new case. It has the same mark and the same limit of age, takes a new snapshot and a new fence, and so is like a branch whose turn came late.
The flags and calls that the failed try left are those that a second attempt has always met. Garbage that both tries defer is counted twice in the pass's report. The report's stamp still takes a barrier of its own.

| Test | Without the fix | With it |
| --- | --- | --- |
| `WideCommitAmongElectionsTest.aBarrierEndsThoughLeadersChangeDuringEveryTry` | Both seeds time out, with the message of attempt 1. Both also fail if only the last call to all shards is left out | 16 seeds pass |
| `ForkTrapsTest.aShardThatAnsweredFirstPromisesWhatADeposedLeadersSuccessorHasReached` | It guards the new path: without that last call, a later commit falls below the fork point on three seeds | 16 seeds pass |
| `WorkerFaultsTest.aSweepWhoseBarrierTimesOutGoesOnWithTheSameMark`, which holds back closings for 12 s, beside entities that only a fork reaches | Both seeds begin a second mark | 16 seeds pass |

15 fresh seeds of the campaign pass with both fixes. No test stages a split between two tries of a barrier.

**The repair (3).** A worker's scan waits a minute for a shard, in place. Putting the range back would only have let the others finish sooner, and the mark needs all of them. Problems count only in a row.
A sample and a dry run still give up after 15 s. The price is that a pass whose shard is lost for good takes minutes longer to say so. The survey still asks the workers.

**The lost survey (4).** `Mark.finishedPlan` throws once the mark is beyond repair.

| Test in `WorkerFaultsTest` | Without the fix, 3 seeds | With it, 6 seeds |
| --- | --- | --- |
| `aRepairOutlastsAShardThatIsOutOfReachForOverHalfAMinute` | All eight workers scan for a second mark | Only the replacement scans |
| `noSurveyReadsOnceTheMarkIsBeyondRepair` | 31 to 33 reads after the repair has failed | None |

**The time without a failure (5).** The figures for the full size are arithmetic, from the code's own prices.

| Step | What it waited for | Change |
| --- | --- | --- |
| Trace | 2,000 hops in a row, since [the shortcuts failed](../bugs/collection/shortcuts-fail-after-a-load.md) | The type of link breaks ties of age: 17.4 s became 0.56 in the simulation |
| Deletion | [Up to 1,000 questions in a row](../bugs/collection/wide-commit-asks-nodes-in-turn.md) before each attempt | They go side by side: 1.9 s became 0.57 on 32 simulated nodes |
| All of the sweep | The pacer. It charges about 500 core-seconds, most of them other nodes' work, to 64 members. These stay at the floor, since a call to hundreds of shards always counts as slow. That is 9.6 cores, of the 150 that the cluster's floors add up to | A member has the floors of the holders that it stands for, up to one core, and so has a mark's worker. There are up to 128 members |
| Survey and deletion | 21 and 60 lots in a row, each as slow as the slowest of 200 shards | Eight at once, so 3 and 8 waits |
| Ids | Three lots in a row, each with a call to every shard | One lot, and so a third of the calls |
| List, and the sample | 7 and over 20 waits in a row | 2 and 5 |
| Barriers | Four in a round | Three: the fence's also serves the report |

The higher floor and the lots at once were timed together, on 270 simulated nodes with 400 shards, a round trip of 2 ms and clients on every node. A member stands for three holders there, and for eight at full size.
Each row is one seed, with 20,000 entities in two deletions. Without stalls the pacer leaves its floor by itself, so only stalls show the gain.

| Lanes stall | A member stands for | Survey | Condemn | Delete | The pass, s |
| --- | --- | --- | --- | --- | --- |
| Never | 1 | 1.4 | 0.6 | 3.4 | 5.8 |
| Never | 3 | 0.7 | 0.4 | 3.7 | 5.2 |
| For up to 80 ms, in 1% of their turns | 1 | 4.9 | 1.1 | 11.0 | 19.8 |
| The same | 3 | 1.9 | 0.7 | 7.2 | 12.5 |

By my estimate the full size now takes 30 to 40 s, of which the fence may wait 8 for open transactions. 30 fresh seeds of the campaign pass.

A sweep on up to 128 nodes is paced as before. The scan is unchanged: its ramp alone makes half a core-second take 4.5 s, and it is the step that clients feel.
The coordinator's log now also has the time of the shortcuts and of the barriers, and counts batches, revisions, rounds, barriers, deletions and the tries of the last two.

**Passes back to back.** The benchmark asks for one every 20 s. Left alone, the coordinator pauses twenty times as long as its last mark took.
A pass already skips its mark for a retention after one that reached everything. In the third run garbage was there all night, so every mark was needed. I changed nothing there.

## The fourth run: deletions wait for rescues

At 47a747cd no pass failed, but the one that removed 389,012 entities took 115 s. `delete` had 87 s of them, with 450 commits and 541 tries. The next spent 35 s there for 10,013 entities, with 23 commits.

**Shown.** The first two deletions removed 8,536 and 17,008 entities, within 13 s. So the garbage had been cut into about 24 deletions, for 128 members. No other ended for 50 s, and the rest had about 19 commits each.
Six passes in a row removed 389,012, 10,013, 625, 194, 73 and 83 entities. That is exactly the 400,000, so each pass spared some: 10,988 the first, 975 the second.

**Inferred.** The night's garbage links to live entities, and a client that reads their incoming links pardons it. One pardon between a deletion's snapshot and its commit fails all of it, and one of 17,000 entities takes seconds.
`Deletion` then tried its halves in turn, each with its own reads and its own commit on thousands of shards. The second half began with the snapshot of the first, and so met every pardon since.

**Not the cause.** A lock or a changed leader costs a try, and there were only 1.2 for each commit. So the hub is not it.

| Change | `delete` in the simulation, s | Collected of 3,200 |
| --- | --- | --- |
| None, 4 seeds | 8.8 to 9.5 | 96 to 760 |
| After a conflict, four parts go side by side from one new snapshot, 4 seeds | 2.5 to 7.4 | 864 to 2,688 |
| And beside clients the garbage is spread over all members, 12 seeds | 2.5 to 4.3 | 1,992 to 2,688 |

That is `ManyNodesTest.steadyRescuesDoNotMakeDeletionsWaitForEachOther`: 12 nodes, 48 shards, 20 ms for a message, and a rescue every 20 ms. Each part is judged and committed by the same rules as before.
The price of spreading is more prepares where nothing conflicts: at full size 128 wide commits in place of 24. Those of the run were 541, but over 87 s, so clients may feel the shorter burst more.

**`condemn` and `lift`** took 2 to 10 s and up to 8 for a few hundred entities. By the code, up to 4,000 flags are one request, whose member committed on four shards at a time: 500 waits in a row for 2,000 shards.
A member now has four commits under way for each holder that it stands for, so 32 at full size. The same goes for the coordinator's lifting from spared entities. Up to 128 nodes nothing changes.

**Not done.**

- None of this has been timed across machines. The mark alone took 14 to 23 s beside the night, so a pass with much garbage may still miss 30 s.
- The trace still sends about a million batches, since a worker sends whatever it has as soon as the last batch is answered. A millisecond's wait would merge them, but lengthen every hop.
- The scan (4 to 14 s) and the shortcuts (3 to 6 s) are unchanged. So are the barriers, which once took 10.6 s in a pass, with 6 tries for 3; I did not find out why.
- A conflict does not say which entity was pardoned. If it did, a deletion could leave that one out and need not read the others again.

## Taken back

103f38df, which spread the deletions over the whole crew and retried them side by side, was reverted with its test. In [the fifth full run](whole-test-full.md#the-fifth-run-the-whole-ten-minutes) the deletions took 400 s with it, against 87 s in the fourth without.
