# A large request was told to try later on an idle node

**Found by** a model, trying calls at their limits on heaps of 512 MB. An entity with 12 MB of lists of numbers was refused every time with "other requests fill this node's memory".

**Cause.** The message stayed on its stream's account until its requests had started, and each request draws for its edits as it starts. So the budget saw two large holders where there was one.

**Fix.** The message is released first, and counted again only if some of it has to wait for the lane. It costs nothing.

**Test.** `test_a_small_heap_takes_and_returns_an_entity_full_of_lists`.
