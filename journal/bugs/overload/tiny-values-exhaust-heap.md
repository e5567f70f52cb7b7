# A list of millions of empty maps ended every node

**Found by** a model, testing independently.

**How it showed.** On heaps of 512 MiB and an empty graph, `RETURN size([i IN range(1, 9500000) | {}])` ended its node with `OutOfMemoryError`. The client then took it to the other two.

**Cause.** `Meter.weigh` counted 32 bytes for any object that it had no case for, and for a list or map apart from its items. An empty `LinkedHashMap` takes about twice that, a short `ArrayList` has room for ten items, and a datetime is four objects or more. A query may draw 5/8 of the heap, so an error of a factor 1.6 is fatal.

**Fix.** Lists, maps, temporal values and paths have weights of their own, which err high. Since the next weight may be wrong too, the node now also [measures its heap](wrong-estimate-ends-a-node.md).

**Cost.** A query that keeps very many short lists, maps or datetimes is refused sooner: a pair of numbers weighs 160 bytes where it weighed 96.

**Test.** `ExtremeShapesTest.aListOfMillionsOfTinyValuesIsRefused`, on a real node, since the simulation does not see such objects. It demands the budget's refusal, so it fails if the weights let the live heap fill first.
