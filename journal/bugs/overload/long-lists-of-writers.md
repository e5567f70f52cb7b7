# Long lists of writers ended all nodes

**Found by** a model, testing independently.

**How it showed.** Fifteen calls of `protect` with 400,000 names each filled heaps of 512 MiB, and the nodes did not start again. So did 400 names on each of 17,500 forks.

**Cause.** The catalog's limit counted rows, and took each for small.

**Fix.** Where a branch's row is written, names beyond eight are counted over the whole catalog, and held to the same number as rows. That covers rebases and restores, which copy lists. A list that does not grow is never refused.

**What did not work.** A limit for each call would not have stopped the second case.

**Cost.** A pass over the branches whenever a long list grows. Calls at the same moment do not see each other, so they can pass the limit by their own sizes.

**Test.** `WriterListsTest`.
