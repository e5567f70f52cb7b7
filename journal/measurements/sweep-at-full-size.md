# Why the pass that removed the garbage took 285 s on 1,000 nodes

**Question.** In [the third run](whole-test-full.md) (3164cb16e) one pass removed 400,000 entities in 285 s, against a limit of 30. A wide commit [now follows changed leaders](../bugs/collection/wide-commit-never-meets-all-leaders.md). So what did it wait for?

**Answer.** Not for deletions: none had begun when the night ended. The pass failed twice, and threw away a finished mark each time. Those attempts took 189 s. The third took 96 s, so the limit is missed without any failure too.

1 and 2 are [fixed in the simulation](#what-has-been-done), and have not run across machines. 3, 4 and 5 are open, and their tests are not written. Seconds count from the start of the night.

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

## For the next run

Fetch the nodes' logs after the last pass has ended, write that pass's steps to the benchmark's results, and count the tries of barriers and of wide commits.
