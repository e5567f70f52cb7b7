# A volume that was rolled back elected a log without acknowledged commits

Found by a model, testing independently. With its witness cut off, a node whose volume had gone back to a snapshot made a majority with the lagging third.

**Cause.** All evidence of a restore lay on the volume itself.

**Fix.** The number of each synced batch also goes to a mapped file outside the folder. A log that ends before it waits for every voter, and `status` says so and names the way out.

**A second fix.** That file goes back too with a snapshot of the whole machine. Two executions then look the same to A and C, with C cut off until the end. In one, A loses power at time t and B dies for good. In the other, A and B commit after t, B is cut off, and A's machine goes back to t.
It was first held that the former must go on, and so the latter too. Now [both wait](../../design/boots.md) until B returns or an operator names it as lost. The tally is kept in memory, and a folder that cannot show it is doubted.

After a snapshot that includes memory, the shard still goes on. When the witness returns, it halts and leaves its data in place, [also if the cluster has replaced it meanwhile](replaced-witness-erases.md).

**Cost.** One store to a mapped page for each sync. A shard stops if one member boots while another is silent.

**Test.** `ShortLogTest`, `LastCopyTest.aDiskThatHasLostWritesWaitsForAWitnessThatStartedOnAnEmptyFolder`. `OldDiskTest.aMachineThatIsRolledBackWholeWaitsForItsWitness`, `BootTest`, `SealTest`, and `torture --faults old-machine`.
