# Two calls of rand() gave one number

**Found by** a model, testing independently.

**How it showed.** `WITH DISTINCT w, rand() AS x, rand() AS y` gave x = y in every row, and a later `WHERE rand() < 0.5` filtered on `x`.

**Cause.** Steps after a grouping find its keys by equality of expressions.

**Fix.** In [one pass that resolves all names](../../design/names-in-queries.md), each call is made unlike every other.

**Cost.** None.

**Test.** `NamesTest.eachCallOfRandGivesItsOwnNumber`.
