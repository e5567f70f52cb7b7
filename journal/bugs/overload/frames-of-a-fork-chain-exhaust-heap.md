# Frames at the end of a chain of forks killed the nodes

**Found by** a model, testing independently. Each of 30 forks in a chain rewrote 1 kB on 5,000 gauges, and 32 clients read the last one's frame of 5 MB. On heaps of 512 MiB all three nodes died.

**Cause.** `InheritedRead` asked all ancestors at once and kept every reply, and `ScanAhead` did that for six stripes. An account *covers* pages: it holds the largest need, and not the sum.
So a request held up to 180 pages and paid for one. `ViewDiff` read a chain in the same way, so a `diff` across it had the same fault. Layers with different entities also added up to a page without bound.

**Fix.** `ScanQueue` reads a few layers at a time within one room, charges them together, and cuts the result short. A request for a frame prefetches only what it can pay for, and ends early while others wait.
[Memory outside the budget](../../design/outside-the-budget.md) has the steps and their figures.

**Cost.** With more than nine layers that have something to say, a read takes a round trip for every eight. Pages are shorter at the end of a dense chain.

**Test.** `ForkMemoryTest`: `readersAtTheEndOfAChainAllGetTheirFrames`, `theEndOfAChainIsComparedWithItsStart`, `aChainOfLayersWithDifferentEntitiesIsReadWhole`, `aPropThatIsLargeInEveryLayerIsReadOneLayerAtATime`.
