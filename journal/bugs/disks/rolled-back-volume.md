# A volume that was rolled back elected a log without acknowledged commits

Found by a model, testing independently. With its witness cut off, a node whose volume had gone back to a snapshot made a majority with the lagging third.

**Cause.** All evidence of a restore lay on the volume itself.

**Fix.** The number of each synced batch also goes to a mapped file outside the folder. A log that ends before it waits for every voter, and `status` says so and names the way out.

**Still open** if that file goes back too, as with a snapshot of the whole machine. Two executions then look the same to A and C, with C cut off until the end. In one, A loses power at time t and B dies for good. In the other, A and B commit after t, B is cut off, and A's machine goes back to t. The first must go on, or no cluster could restart with a node missing, so the second does too.

Waiting only after a reboot does not help, since a power cut is one too. Nor does a mark of a clean stop, which a snapshot of a stopped machine has. What can be told apart is a witness that is slow to start,
and [that is now waited for](../recovery/lost-majority-returns.md) (`LastCopyTest.aMachineThatIsRolledBackWholeWaitsForAWitnessThatIsSlowToStart`).

When the witness returns, it halts and leaves its data in place, [also if the cluster has replaced it meanwhile](replaced-witness-erases.md).

**Cost.** One more store to a mapped page for each sync, and the option `--notes-dir`.

**Test.** `ShortLogTest`, `LastCopyTest.aDiskThatHasLostWritesWaitsForAWitnessThatStartedOnAnEmptyFolder`. What is open: `OldDiskTest.aMachineThatIsRolledBackWholeWaitsForItsWitness`.
