# Much garbage ran one coordinator after another out of memory

**Found by** a model, on four real nodes with heaps of 128 MiB and 1.8 million stray entities.

**How it showed.** In two runs of two, the coordinator died as it listed the suspects. Its successor began the pass again and died too, and the cluster stopped answering.

**Cause.** A lot of suspects could take as much as a worker's share, two fifths of the heap, and the coordinator may be a worker too. The heap's budget did not count the lot. Ids were then looked up 200,000 at a time, some 50 MB, on any heap.

**Fix.** A lot takes a sixth of the heap and is counted, and the ids take a 24th. Both were changed at once, so their parts in the deaths are not known.

**A wrong guess.** The test was aimed at the sets in which a sweep remembers deferred garbage. Those killed nothing, even with 3.7 million entities on eight such nodes, because each lot has a sweep of its own.
But components can reach far beyond their lot, so the sets now have a limit too. Past it, a sweep lifts no flags, and may survey and count a deferred component twice. Stopping there instead would have let a dead node limit a day's collection to one set.

**Cost.** More lots, from 2.8 million suspects and links for each GiB of heap.

**Still unbounded.** A dry run remembers a hash for each entity that it counts, and a sweep one for each member of a large component that it leaves.

**Test.** `ManyNodesTest.sweepBeginsBeforeItHasLookedUpAllIds`, and `deferredGarbageKeepsItsFlags…` for the limit. The simulation's nodes share one heap, so no test measures the memory.
