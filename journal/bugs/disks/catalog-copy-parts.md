# A copy of the catalog kept rows that the catalog had forgotten

**How it showed.** One seed of `LastCopyTest` never became healthy. A node had been cut off while the only other disk with its writes was rolled back, unnoticed. It returned and became the steward,
and from then on each of its changes failed as "the catalog is too busy".

**Cause.** Its copy had versions that the group had forgotten, and then numbered anew. A copy asks only for the changes above its version, so it kept some rows that no longer existed and lacked others.
The guards of its changes counted those rows, and never held. The same can follow `retire --lost`.

**Fix.** Every answer carries the sum of the hashes of all rows. A copy whose own sum differs at that version asks the leader for all rows, and takes them with the next version.

**Cost.** Eight bytes an answer, and a hash for each row in memory. The copy stayed wrong until the catalog had overtaken it, which [a later fix](catalog-copy-ahead.md) ended.

**Tests.** `LastCopyTest.aCopyOfTheCatalogDropsWhatTheCatalogHasForgotten`. The failing seed passed with only this fix laid over its commit, and the sums differed once.
