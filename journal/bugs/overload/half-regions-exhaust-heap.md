# A query over props of half a megabyte ended a majority

**Found by** a model, testing independently.

**How it showed.** Sorting 700 entities with a prop of 530,000 bytes ended two nodes of 512 MiB. With 500,000 bytes the query was refused, as it should be.

**Cause.** The meter weighed a value by its length. G1 gives an array of over half a region whole regions, and a region of this heap has 1 MiB. So 320 MiB by the budget were 630 MiB in the heap.

**Fix.** `HeapRegions` gives each string, byte string and link its share of the regions that such objects fill. That also covers values of just over a third of a region, of which only two fit in one.

**Not chosen.** Rounding large values up to a power of two needs no knowledge of the region's size. But it would have halved what a query may keep on large heaps, where these values waste nothing.

**Cost.** Such queries are refused sooner, also under a collector without regions. A region size that the operator sets is not seen, and is left to [the guard](wrong-estimate-ends-a-node.md). The sort still keeps the whole prop where only its size is wanted.

**Test.** `ExtremeShapesTest.keepingValuesOfJustOverHalfARegionIsRefused`.
