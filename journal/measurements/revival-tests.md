# The tests of revival after its second design

A model that did not write the [second design](../design/revival.md) compared the tests of revival with those of 0.3.2.

| Change | Verdict | Why |
| --- | --- | --- |
| Tests of sync, refill and held links accept all branches after `revive` | As strict | Their assertions are unchanged, and the quarantine has tests of its own. |
| Three tests of a second revival became `commitsAfterAnAttemptAtASecondRevivalAreKept` | Weakened, now restored | That revival is now refused, which the test demands. But two of the three ended by writing and counting through every node, and the new one only demanded more than 200 entities, which a loss could meet. It ends as they did again. |
| A pruned tag or an erased branch that comes back | Narrowed, now restored | The other nodes' copies now have the deletion, so these two no longer meet an old catalog. A new test did so for the tag only. `aCatalogThatIsOlderThanTheErasingOfABranchIsNotRevived` does it for the branch. |
| Missed splits and moves expect a refusal first | The promise changed | Every node must answer or be named. They check the reason, and their former ends are kept. |
| `newForksDoNotGetTheRecordsOfThoseThatTheCatalogLost` on three nodes | As strict | The old scene is refused now. The survivor still has the records of 200 forks that its catalog lacks. |
| `aSparedShardWaitsForTheNextRequest` on six nodes | The promise changed | A lost catalog is revived with all shards or none. |
| Rival revivals stay apart; a node that missed a revival joins empty | The promise changed | Both histories are read back. The second test checks one of the two lost nodes, and `ApplyingARevivalTest` checks all. |
| What is set aside is read by starting the old disks | As strict for the whole folder | The simulation swaps disks there, so it does not test the moving of files. |
| `lostNodesThatStartWhileTheSurvivorIsSlow...` boots the lost nodes | Narrowed | See below. |

## Lost nodes that never booted

The [fault model](../../docs/reference/guarantees.md#what-no-node-can-tell) says that they cannot tell a revival from a silent minority. That is true. Take two runs in which two processes restart beside a frozen third, with a revival before in only one.
The two have the same disks, memory and messages in both, and in the run without a revival they must commit in the end. So any finite wait fails for a survivor that is frozen for longer.

The argument does not fix the length of the wait, which is a choice. 0.3.2 waited 30 s, and so was safe for a survivor that froze for 25 s, as its test showed. Now a freeze of over 1.5 s is enough, and in return two restarts beside a frozen node stall a shard for 1.5 s and not 30 s.
After a boot the wait has no end, where 0.3.2 went on after 30 s. The manual's first step is to switch the lost nodes off, so an operator who follows it is safer than before, and one who only kills their processes is less safe.
