# One commit on each of many forks of a fork killed the nodes

**Found by** a model, testing independently. 1,000 scenarios were forked one by one from a fork that had set props on 67,000 entities, and each made one small commit.
On heaps of 512 MiB, two nodes of three ended with `OutOfMemoryError`, and 26 commits were acknowledged. Forks from one `fork_many` were fine.

**Cause.** `LayerFilters` kept a filter for each layer *and stamp*, so each scenario wanted its own. Each began a fiber that scanned the whole middle layer, on no account, and a filter that
was evicted was scanned again. The simulation's `HeapWatch` confirmed it: the bytes were the pages of those scans.

**Fix.** A layer has one filter, which holds for every stamp up to the last at which its pages were valid. One fiber on a node reads filters, on an account that never waits.
A first look takes 1,024 records, and a longer scan or a newer filter must be earned by reads that lacked it. `ReadAhead` pays in the same way (`SpareReader`).

**Cost.** An early fork shares the filter of later ones, so it may ask a layer that had nothing at its own stamp. A fork that is newer than the filter asks the layer until another is earned.
The 1,000 commits now take 0.7 s, against 0.9 s for the `fork_many` on the old release, and 3,000 take 1.6 s (one run each, four cores).

**Test.** `ForkMemoryTest.manySingleForksOfAForkEachCommit`, and `forksBetweenTheWritesOfTheirParentEachSeeTheirOwnMoment` for the shared filter.
