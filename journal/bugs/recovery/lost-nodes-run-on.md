# Lost nodes that run on acknowledge commits that are set aside

**Found by** a model, in the simulation.

**How it shows.** One node of three is cut off and revived alone. The other two take a commit. After the heal they set their data aside, and the commit is gone from the cluster.

**Cause.** They are a majority, and no message of the revival has reached them.

**Fix.** A [lease from the catalog](../../design/commit-lease.md), which `revive` waits out. `CommitLeaseTest` has its cases.

**Why a majority of the catalog stays outside the fault model.** Compare that run with one in which the third node has simply died. The two nodes receive the same messages in both, and must commit in the second, so they commit in the first. Leases from the catalog would not help here, since they are its majority too. Their commits cannot be added afterwards, since both histories may have changed one record. See also [the return of a lost majority](lost-majority-returns.md).

**Narrowed.** In 0.4.0, lost nodes that were killed and started again went on beside a survivor that was frozen for 1.5 s. They wait 30 s again, as in 0.3.2, while the silent voter's kernel accepts connections and all who answer are starting too. Simply putting that rule back would break `BootTest.aMajorityOfKilledProcessesGoesOnByItself`, which allows 5 s. The two runs differ in how long the nodes were down, since a revival takes time. So the wait applies only after over 3 s, by the age of the seal's file. A wrong clock can only choose the other wait.

**Cost.** Two nodes that were down together, and start beside a frozen third, serve after 30 s in place of 1.5 s. `retire --lost` or a kill of the third ends the wait.

**Test.** `LostNodesReturnTest.lostNodesThatStartWhileTheSurvivorIsSlowAcknowledgeNothingThatIsErased` had been changed to boot the nodes. It only kills them again, and failed on 4 of 4 seeds without the wait. `RevivalOfShardsTest` had been given 5 s after the heal, and `soDoesItForAClientThatWritesAsSoonAsTheCutHeals` is its form without them. Left to chance, that lost commits on 1 of 10 seeds, and after other changes on none of 30, since the news now travels in milliseconds. So it freezes the nodes that know for a second. It now takes two of six nodes that hold no replica of the catalog. `LimitsOfRevivalTest.aMajorityOfTheCatalogThatWasOnlyCutOffCommitsAndThenSetsItsDataAside` shows what remains.
