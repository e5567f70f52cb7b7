# Names and mirrors gave no weak reads while replicas waited after a boot

**Found by** a model, testing independently, as two bugs.

**How it showed.** Of three nodes, one was down and one had booted. Opening `main` by name, and any weak read of a mirror, timed out waiting for the catalog. Both had worked while the second node was down too.

**Cause.** A node goes by its copy of the catalog only if it is cut off, which it inferred from the members that it can connect to. A member that waits for a silent voter can be connected to. Shards already reported such a wait, and the catalog did not.

**Fix.** A member that is asked who leads also says whether it awaits a voter. A node counts as cut off from the catalog if a member without a leader has said so in the last 2 s, and it has heard no leader since, nor had news of the catalog lately. Names and mirrors share that one test.

**Cost.** A new field in an answer between nodes, which is not stored. A member of an earlier release leaves it out, and is treated as before.

**Tests.** `WeakAvailabilityTest.aBranchIsOpenedByNameWhileReplicasWaitAfterABoot` and `WaitingMirrorTest`.
