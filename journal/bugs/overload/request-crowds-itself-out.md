# A large request was told to try later on an idle node

**Found by** a model, trying calls at their limits on heaps of 512 MB. An entity with 12 MB of lists of numbers was refused every time with "other requests fill this node's memory". So was a table of two entities of 15 MB.

**Cause.** The message stayed on its stream's account until its requests had started, and each request draws for its edits as it starts. So the budget saw two large holders where there was one.
A table likewise had one account for its reads and one for its results.

**Fix.** The message is released first, and counted again only if some of it has to wait for the lane. A table's branch pays for both until it is read. Neither costs anything.

**Test.** `test_a_small_heap_takes_and_returns_entities_near_their_limit`.
