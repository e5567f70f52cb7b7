# COUNT of a union without RETURN was at most 1

**Found by** a model, testing independently.

**How it showed.** `COUNT { MATCH (r)-->(x) UNION MATCH (r)<--(x) }` gave 1 for three neighbours.

**Cause.** Rows without columns are all equal.

**Fix.** It is refused, and the error asks for `RETURN` or `UNION ALL`. Nothing says which variables were meant.

**Cost.** Such a query is now an error.

**Test.** `ExpressionsTest.aCountOfAUnionNeedsColumnsToCompare`.
