# A node that returns to a former machine can pass an old volume for current

**Found by** a model, reading the code.

**How it shows.** A node moves from one machine to another, and later back, with its volume rolled back to the moment at which it left. It votes with its old log. If the other holder of a commit is silent, the commit is lost. In the simulation that broke leader completeness on 10 of 10 seeds.

**Cause.** The first machine has not booted, and its tally still fits that volume. The third voter would know a higher [counter](../../design/old-disks.md), but only if the node wrote something while that one was up.

**Fix.** On the second machine the folder is doubted, so every voter has to answer anyway. The member now raises its counter at that point, and takes part only once each of them has synced the new value. Any voter then finds the old volume out, and the node refills.

**Wrong guess.** The first plan was a number for each machine, with new records and a new search of the [vouching rules](../../design/vouching.md). The counter already is that number, and a longer wait changes no vote. The order matters, though. Raised before all have answered, it would leap over what a witness remembers, and halt the witness in place of the old disk.

**Cost.** After a boot, a sync on the node and one on each peer, and a few more ticks before it votes. A greeting and its answer have one more flag each. A peer of release 0.4.0 ignores them, and stores the value with its next sync.

**What is left.** The third voter does not know the new value if it had been declared lost during the move, or if its disk was stuck for 3 s then and it lost power before its next sync. Without that limit, one stuck disk and one boot would stop a shard.

**Test.** `FormerMachineTest`.
