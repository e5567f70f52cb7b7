# A subquery inside CALL saw variables that were not imported

**Found by** a model, testing independently.

**How it showed.** `CALL () { MATCH (r) WHERE NOT EXISTS { (r)--(n) } DETACH DELETE r }` tied `n` to an outer gauge, and deleted linked reaches.

**Cause.** The rows of a `CALL` begin with all the caller's columns, and the compiler planned a subquery with every column as its scope.

**Fix.** There is now [one pass that resolves all names](../../design/names-in-queries.md). The inner `n` has another name than any column.

**Cost.** None.

**Test.** `NamesTest.aSubqueryInACallSeesOnlyWhatWasImported` and `renamingVariablesChangesNeitherRowsNorPlan`.
