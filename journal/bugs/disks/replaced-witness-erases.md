# A witness that had been replaced erased the commits that a rollback had lost

**Found by** a model, reading the code. The simulation then showed it in 2 of 8 seeds.

**How it showed.** A machine was [rolled back whole](rolled-back-volume.md) while the only other holder of some commits was away, and a new node took that holder's place. On its return the holder erased its replicas, where it should have halted with them.

**Cause.** A race. The member learns from a peer's answer that it holds forgotten writes, and from the catalog that it has been removed. The catalog could come first.

**Fix.** A removed member greets the other voters of its log once more (`Farewell`), and is erased only when each has answered, is gone, or has been silent for 5 s. The one that has forgotten writes answers that it has, and the node halts.

**A second fix.** The commits were still erased if the rolled-back member was down, as a model suspected from the code, and 8 of 8 seeds showed. A member that has had no leader for 30 s now greets again and again.
If the silent voter has left the group, or a new replica needs the place, the store is set aside first. A member that was in step with a leader has no such commits, so ordinary moves are as before.

**Considered.** Keeping a copy of every replica that was removed while its node was away would fill disks in ordinary repairs. So would waiting without end for a voter that is down.

**Cost.** A replica goes one round trip later, or 5 s later if a voter is down. A replaced node that returns while a former peer is gone leaves a `set-aside-*` folder.

**Test.** `LastCopyTest.aWitnessThatWasReplacedAfterARollbackHaltsWithItsCommits`, `aReplacedWitnessKeepsItsCommitsIfTheMachineThatWasRolledBackIsDown` and `aReplacedNodeThatReturnsWhileAPeerRestartsSetsNothingAside`.

**A third fix.** The commits were still erased if the rolled-back node had left the group and said so: 4 of 4 seeds of `aReplacedWitnessKeepsItsCommitsIfTheMachineThatWasRolledBackHasLeftItsGroups`.
`Farewell` took "gone" for an all-clear, although the evidence had gone with that log. It now does so only for a member that is in step. So a replaced node that returns also leaves a `set-aside-*` folder if a former peer has since left the shard.
