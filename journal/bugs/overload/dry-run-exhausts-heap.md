# A collection's dry run ended a majority

**Found by** a model, reading the code, and then shown by a model, testing independently.

**How it showed.** `main` had 6,200 unreachable gauges of a basin, and each of 1,200 forks had touched the basin. `gc run --dry-run` ended two nodes of 128 MiB.

**Cause.** A dry run makes three marks, and counts an entity only for the first that leaves it out. So it kept a hash for each entity in each branch, outside the budget.

**Fix.** `EntitySets` numbers each id once, and keeps a sparse set of bits for each branch. That is half a byte for an entity in a fork, where it was 11 to 21 bytes. The sets and the ids that wait to be read draw on the budget, and past a third of the heap the pass ends with a message.

A sweep kept a hash of every entity that it spared, also without bound. It now forgets them past the bound that it has for deferred garbage, at the price of surveying a component again, and of counting it again as rescued. No test shows that part.

**Not chosen.** Subtracting the counts of one mark from those of the next needs no memory, but cannot say which entities to list. Sharing equal sets between forks fails once each fork has one entity of its own.

**Cost.** A dry run over more than about 10 million different entities for each GiB of heap is refused.

**Test.** `EntitySetsTest`, which was written with the new class. The whole case takes minutes on real nodes, and is not in the suite.
