# A witness that had been replaced erased the commits that a rollback had lost

**Found by** a model, reading the code. The simulation then showed it in 2 of 8 seeds.

**How it showed.** A machine was [rolled back whole](rolled-back-volume.md) while the only other holder of some commits was away, and a new node took that holder's place. On its return the holder erased its replicas, where it should have halted with them.

**Cause.** A race. The member learns from a peer's answer that it holds forgotten writes, and from the catalog that it has been removed. The catalog could come first.

**Fix.** A removed member greets the other voters of its log once more (`Farewell`), and is erased only when each has answered, is gone, or has been silent for 5 s. The one that has forgotten writes answers that it has, and the node halts.

**A second fix.** The commits were still erased if the rolled-back member was down, as a model suspected from the code, and 8 of 8 seeds showed. A member that has had no leader for 30 s now greets again and again.
If the silent voter has left the group, or a new replica needs the place, the store is set aside first. A member that was in step with a leader has no such commits, so ordinary moves are as before.

**Considered.** Keeping a copy of every replica that was removed while its node was away would fill disks in ordinary repairs. So would waiting without end for a voter that is down.

**Cost.** A replica goes one round trip later, or 5 s later if a voter is down. A replaced node that returns while a former peer is gone leaves a `set-aside-*` folder. The commits are still erased if the rolled-back node answers that it has left the group, since the evidence went with its log.

**Test.** `LastCopyTest.aWitnessThatWasReplacedAfterARollbackHaltsWithItsCommits`, `aReplacedWitnessKeepsItsCommitsIfTheMachineThatWasRolledBackIsDown` and `aReplacedNodeThatReturnsWhileAPeerRestartsSetsNothingAside`.

**Still open.** `LastCopyTest.aReplacedWitnessKeepsItsCommitsIfTheMachineThatWasRolledBackHasLeftItsGroups`, which is expected to fail, retires the rolled-back node and leaves it running.
In 4 of 4 seeds the witness erased the commits and set nothing aside, since `Farewell.hear` takes the answer of a member that is gone for an all-clear. No fix has been tried.
