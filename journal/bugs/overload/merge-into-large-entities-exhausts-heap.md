# Merges into entities that were large only in the target ended a node

**Found by** a model, reading the code, and then shown by a model, testing independently.

**How it showed.** A fix of one small prop on ten entities was merged into 128 forks at once. There each entity had 15 MB of props. On 8 or 12 cores, a node of 512 MiB ran out of memory in five runs of nine.

**Cause.** A merge drew for a page by the size of its entities in the base and the source. Each lane runs its own merges, and each read the target's entity without paying.

**Fix.** `ChangePager` hands each page over with its account. `ThreeWay` draws on it after every page of the target's entity, so a merge that waits for memory holds one page that it has not paid for.

**Not chosen.** With a second account for the target, a merge could wait in line behind its own first. One account for the whole merge would stay first in line for minutes.

**Cost and limits.** Such merges now wait for each other, or are refused. On four busy cores the 128 take about two minutes, where the old code finished 90 of them in one. With the JVM told of 12 cores, the old code died before any had ended, and the new one had finished 76 after 100 s. A merge's later steps, such as the search for what it cuts off, still read on no account, one entity at a time on each lane.

**Test.** `LargeEntityMemoryTest.aMergeWaitsForMemoryForAnEntityThatIsLargeOnlyInItsTarget`.
