# One `diff` of a busy fork killed a majority

**Found by** a model, measuring bulk jobs. With heaps of 256 MiB and a fork that had made 13 million entities, `diff f@early f` ended the shard's leader with `OutOfMemoryError`, and the retry ended the next.
A second sync, `backup --since` and merges take the same path.

**Cause.** `Journal.changedHashes` put every changed entity into a set, and the limit was checked afterwards. Besides, any number of lists could be built at once, each lane kept 64 MiB of them whatever the heap,
and long keys were not weighed. None of it drew on the budget.

**Fix.** A build first draws its room, the journal's scan stops when that is full, and the layer is then scanned instead. That also happens from the start if the layer is smaller than that stretch of the journal, or if there is no room.
A lane builds two lists at a time. Finished ones stay in the budget, and are dropped when a request is refused for memory.
The same `diff` then printed its first rows, and all nodes lived.

**Cost.** On a small heap a layer is scanned where a list would have served: from about 200,000 changed entities in a shard with 256 MiB and four lanes, against 2 million before.

**Test.** `ForkMemoryTest.aForkThatHasChangedVeryManyEntitiesIsComparedWithItsPast`.
