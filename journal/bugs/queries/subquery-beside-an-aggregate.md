# A subquery beside an aggregate forgot its node

**Found by** a model, testing independently.

**How it showed.** `RETURN r.name, count(d) + COUNT { (r)<--() }` counted all links of the branch for every reach.

**Cause.** After the grouping `r` is gone, so the pattern declared a new `r`.

**Fix.** The resolver remembers what a grouping drops, and refuses such a name in a pattern of the same items or `ORDER BY`.

**What did not work.** Making `r` a hidden key would change which rows are grouped. Refusing in the `WHERE` of a grouping `WITH` too was considered and dropped: there Cypher does mean a new variable, and such queries worked.

**Cost.** Such a query is now an error.

**Test.** `NamesTest.aPatternMayNotNameAVariableThatGroupingHides`.
