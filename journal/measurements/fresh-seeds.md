# Fresh seeds after the fixes

Many fixes to the core had met only on the usual seeds, so a model ran fresh ones on e5d53eb.

| Test | Seeds | Failed |
| --- | --- | --- |
| `CampaignTest.promisesHoldUnderFaults` | 400 from 1064900, and 1,200 from 1070000 | 2 |
| The five other campaigns | 40 each, from 1065400 | 0 |
| `RightsTest` | 60 from 1066000, and 500 from 1073000 | 0 |
| `MergeTwinsTest`, `RoundTripTest`, `ModelTest`, `SimReplicationTest` | 60 for each test, from 1066000 | 0 |
| `traps/`, without the classes that are about size or overload | 24 for each test, from 1067000 | 7, in two tests |
| Most of `control/`, `collector/` and `log/`, `LivenessTest`, `LateCopiesTest` | 8 for each test, from 1068000 | 5, in two tests |

They showed three bugs, which are fixed: a [replica on the move](../bugs/branches/moving-replica-vouches-for-deleted-branch.md) that vouched for a deleted branch,
[health before the seal was renewed](../bugs/disks/healthy-before-the-seal-is-renewed.md), and an [absence that was recorded again](../bugs/collection/absence-rewritten-after-a-restart.md).

`RowCacheTest.anEntityThatAForkNeverWroteIsAnsweredWithoutTheStore` failed on six seeds, all even. Those give the nodes caches that evict all the time, where a filter cannot save what the test counts. It now asks for ample caches.

These failed too. No answer is wrong in any of them.

| Test | Seed | What happens |
| --- | --- | --- |
| `RestTest.aFrozenLeaderIsReplacedAsSoonAsAnAwakeOne` | 1067017, and 8 of seeds 1 to 600 | The followers' timers are a tick or two apart, so the vote is split (1067017) or the first pre-vote is refused (54). The test's 1,050 ms leave no room for a second try. The longest of the 600 took 1,122 ms. |
| `PlacementControllerTest.aHotBranchSpreadsOnlyWhereThatHelps` | 1068002 | Nothing was split. The lead moved at about the time of the test's 50 look-ups, which seem to have counted both leaders. |
| The same | 1068003 | A hot branch on six nodes was not split within 45 s. Not traced. |

Both were traced later, on other seeds.

- **`RestTest`**, 8 of seeds 1 to 500. In the five that were traced the first pre-vote is refused, and in the two traced further the other follower had missed a tick as it woke. The default `Lane.onMultipleOf`
  rounds a negative clock towards zero, so its timer fires up to 1 ms early. Only the simulation has such clocks, and real lanes do not use that method. With `Math.floorDiv` there and in `LaneDriver.tickBetween`,
  seeds 1 to 150 pass, of which five failed before. That is applied now, and `SimLaneTest` checks it. Seeds 1 to 1,000 pass, and so do 24 from 1067000. A split vote stays possible, as in any Raft, and costs a second try.
- **`PlacementControllerTest`**, 1 of 112 seeds from 1068000 (1068083). The other nodes' lanes were all over half busy, so none had room for half of the shard, and the steward rightly split nothing. The test assumed such room.
  It now keeps its clients off one node, and reads the leaders from one `status`. 200 seeds from 1068000 pass.

## On 9063d0c2

| Test | Seeds | Result |
| --- | --- | --- |
| `CampaignTest.promisesHoldUnderFaults` | 3,000 from 2100000 | None failed |
| Twin histories | 6,300 | No graph differed. Three differed in a conflict |
| `RoundTripTest` | 1,000 | One had [a conflict too many](../bugs/merge/restored-merges-differ.md) |

## On b2a09857 and 01acd58e

| Test | Seeds | Result |
| --- | --- | --- |
| `CampaignTest.promisesHoldUnderFaults`, on b2a09857 | 700 from 4100000, and 1,800 from 4101000 | Two showed [a replica that vouched for a deleted branch](../bugs/branches/absent-replica-vouches-for-deleted-branch.md) |
| The same, on 01acd58e | 1,000 each from 5100000, 5110000 and 5120000 | 5100241 failed |
| The four other campaigns with faults | 150 each from 5200000, 5210000 and 5220000 | None failed |
| `RightsTest` | 400 each from 5300000, 5310000 and 5320000 | None failed |

In seed 5100241 a strong transaction's `snapshot` lay below a commit that had been acknowledged 233 ms earlier, and that changed nothing which it read. Its reads were right.
Two nodes had begun two eras after a power cut, under delayed messages, and for about a second their clocks were 230 to 280 ms apart. [P2](../../docs/reference/guarantees.md#p2-strong-transactions-are-serializable) allows that error up to the difference
between the clocks. `History.checkAgainstTheClock` takes that difference to be at most 50 ms. The check is left as strict as it is, so that seed still fails.

`TransportTest.framesOfAnySizeArriveInOrderAndAreAnswered` once waited in vain, at a load of over 100 on 32 cores, and passed 60 times of 60 at a load of 50. A receiver that is held up for 3.5 s in the middle of its large frame
loses its connection, as it [is meant to](../design/sockets-on-lanes.md). That is the likely cause, but the failed run did not record its losses.

## The round trip, after the fixes for lost and damaged snapshots

| Commit | Seeds of `RoundTripTest` | Result |
| --- | --- | --- |
| d9defdaa | 600 from 5100000 | None failed |
| The last of those fixes, a246e724 before a rebase | 800 from 5200000; time ran out before 1,000 | 5200500 failed |

In seed 5200500 a study's merge home has a `type` conflict on an entity in the restored cluster, where the original has one on a prop of that entity. Both report a conflict there.
It was not traced, nor run on an earlier commit. It looks like the old remains of [a restored chain](../bugs/merge/restored-merges-differ.md).

## After the fixes for false conflicts over garbage

The build had `Studies` and the new rule in `PrunableRemains`. It lacked the later changes for [a busy prop](../bugs/merge/large-merge-holds-its-target.md) and [a collected link](../bugs/merge/collected-link-hides-conflict.md), which have met only the usual seeds.

| Test | Seeds | Failed |
| --- | --- | --- |
| `ReusedIdsModelTest` | 500 from 5200000 | 0 |
| `MergeTwinsTest.variedWithAPartner` | 500 from 5210000 | 0 |
| `MergeTwinsTest.variedOnOneCluster` | 500 from 5220000 | 5220240 |
| `RoundTripTest` | 300 from 5230000 | 0 |
| `MergeTwinsTest.withAPartner` | 500 from 5240000 | 5240253, 5240373 |

Each of the three differs from its twin in a list of conflicts. All three fail too with the two changes taken out. None was traced, and none has a marked test.
In 5220240 a prop of a reused id has the base `(bases differ)`, where the twin has a value. In 5240253 there is a `deleted or collected` conflict more, after several restores.

All were traced later, the last two on 2c0366c5, since they no longer deal the same histories.

| Seed | Cause |
| --- | --- |
| 5200500 | [A put's former header](../bugs/merge/restored-merges-differ.md) counted only once the base had been pruned. Fixed. |
| 5240253, 5240373 | [A restored mirror](../bugs/merge/restored-partner-doubts-a-deletion.md) was not trusted. Fixed. |
| 5220240 | There were two bases, and one had no record of the entity. In the twin that base had private garbage under the same id, whose prop by chance had the other base's value. Both list the same five conflicts, and only the base shown for that prop differs. No store that frees garbage can show the twin's value. The test is unchanged, so such a seed still fails. This one now deals another history, so `NamedSweepsTest.baseThatHasPrunedItsOwnGarbage…` stages the case. |

## With named sweeps

The first build lacked `Studies`, and had [a third case](../design/named-sweeps.md) in its place.

| Test | Seeds | Failed |
| --- | --- | --- |
| `MergeTwinsTest.variedWithAPartner` | 300 from 6100000, 500 from 6200000, 150 from 6300000 | 6300084 |
| `MergeTwinsTest.withAPartner` | 500 from 6210000, and 40 more | 7310011, 7310033 |
| `RoundTripTest` | 400 from 6220000 | 0 |
| `MergeTwinsTest.variedOnOneCluster` | 300 from 6230000 | 0 |
| `ReusedIdsModelTest` | 300 from 6240000 | 0 |
| `MergeTwinsTest.onOneCluster` | 200 from 6250000 | 0 |
| `LimitedMergeTest`, the random one | 300 from 6260000 | 0 |

With `Studies` back and that case gone, those three seeds pass, and none of these failed: 150 of `variedWithAPartner` from 6400000, 150 of `withAPartner` from 7310000,
and 100 each of `RoundTripTest` from 6420000, `ReusedIdsModelTest` from 6430000 and `variedOnOneCluster` from 6440000.

Once `main` kept [all that its mirror keeps](../bugs/merge/scenario-seems-to-delete-a-reused-id.md), 7310011 and 7310033 still passed. None of these failed: 80 seeds of each twin test with a partner from 8100000, and 80 of each on one cluster from 8200000.

## Three of 10,000 on 2c0f12d4

A model replayed each on that commit, with log lines added.

| Seed | Symptom | Cause |
| --- | --- | --- |
| 7102727 | A strong snapshot lies below a commit from 53 ms before | [A bug](../bugs/transactions/strong-snapshot-trails-a-commit.md), partly fixed. The campaign takes the stamp from ordinary replies, which is the part that is still open |
| 7104869 | No token works 150 s after the last fault | The simulated operator missed a step |
| 7108322 | A commit that links garbage which it has read gets `Expired` | The checker looked at the wrong entity |

**7104869.** A node's disk was copied while the node was retired and empty. The node came back into service, and got replicas of the catalog and two shards. Then the power was cut everywhere, and its disk went back to the copy.
After a boot the other replicas wait for all their peers, and three of those no longer existed. The manual's answer is `retire --lost`, but the simulated operator ran that only for a wiped disk.
It now also does so for a restored disk, once the faults are over and if `status` asks for it. The node answers by then, so the command is refused unless it really lacks the replicas.
With that change on the old commit, `status` named the node, the command released six replicas, and the seed passed. The first guess was a deadlock, in which a node that takes itself for retired keeps its replicas closed. The trace showed that it had none.

**7108322.** A sweep took a cycle of two entities at 9.587 s. A weak transaction began 13 ms later, at a snapshot from before the sweep, and read one of them. `Expired` is the documented end of that.
The checker allows it if the stores show the sweep at the time of the read. But it looked only at the entity that was named, whose shard had not applied the decision yet. It now looks at the whole cycle, which one commit takes. With that change the seed passes on the old commit.
The first guess was a pardon that full disks had refused; that fault was in force, and no pardon of this cycle failed.

**9403445, on 9f976b6c.** Shard 1 never had a leader again. That was a [bug in the order of a move](../bugs/replication/two-voters-in-a-move.md).

**9404314, on 9f976b6c.** A weak read at 33.5 s was stale, and said so by its age. All machines had booted at 27 s, and waited for one whose disk was old, until it was declared lost at 38.9 s. That wait counts as a cut. But the campaign had closed the disk's episode when the faults ended, and opened another only a second before the command. It now counts all the time from the loss to the command. With that change the seed passes on the old commit.

**9302874, on 9f976b6c.** The last, calm read met a sweep and got the `Conflict` that the guarantees allow. The campaign now repeats such a read. These three are all that failed of 10,500 seeds on that commit: 4,500 from 9300000, and 6,000 from 9400000.

## Three on adb76b52

**9500198.** No token worked after the faults. The catalog had moved to a node whose disk then lost its last writes in a power cut, and with them that replica. The other members had booted, and waited for it though all four nodes ran.
`status` asked for `retire --lost`, which the simulated operator ran for an old disk but not for lost writes. It now does, and with that change alone the seed passes on that commit.

**13 and 49 of `WritesTest`.** A write got no majority for 60 s, while one crash, boot or cut overlapped the next. Nothing promises progress then. With no new fault after 40 s of waiting, both seeds pass on that commit, within the same 60 s. So no group was stuck.

`scripts/play-fresh-seeds` went on for 70 minutes on idle cores, on 2a3226a8. It played 2,375 seeds, and none failed. That commit has the separate random sources, but not joint consensus or the lease.

## After fast takeover

800 fresh seeds of the campaign on 98750b92 had one failure, 450952001005: [a merge that took an older base](../bugs/merge/older-base-hides-a-conflict.md).

After that fix, 1,400 fresh seeds passed on dd365ff4. Another 1,200 passed on 343a47aa, which has promises by heartbeat and the fence for given-up nodes. So did 500 on 5a95b085, whose barriers prove each shard once. The campaign has no files, labels, rules or loads yet.
