# A merge of one entity ran nodes out of memory

**Found by** a model, testing independently. Bringing back a hub whose 1,500 neighbours had 150 kB each killed two of three nodes.

**Cause.** `MergeSide.states` returned whole entities as a list, and `DeletedEntities` asked it for a page of link ends on all three sides, only to learn which exist.

**Fix.** `MergeSide.states` reads each entity as it is taken, for all of its callers. `DeletedEntities` looks at headers first, and keeps of a disputed entity only whether it changed.

**Cost.** None that is known.

**Test.** `LargeNeighboursTest`, on a node with a small heap.
