# A shortest path could not be compared with another path

**Found by** a model, testing independently.

**How it showed.** `WHERE length(p) > length(q)` failed with "has no value".

**Cause.** The search tests its conditions itself, and ran before the other paths were made.

**Fix.** The paths that it mentions are made first, and a search waits for those that it needs.

**Cost.** None.

**Test.** `ExpressionsTest.aShortestPathCanBeComparedWithAnotherOfItsClause`.
