# A query of many stars was planned for minutes

**Found by** a model, testing independently.

**How it showed.** 4,000 variables and 4,000 clauses `WITH *` kept a worker busy long after the timeout. Release 0.4.0 refused that at once.

**Cause.** The new pass that [resolves names](../../design/names-in-queries.md) expands stars, and ran before the checker, which had the limit on columns.

**Fix.** The limit moved to the place where a star is expanded. The columns of all clauses together are limited too, to what 500 steps could have.

**Cost.** None.

**Test.** `ManyStarsTest`.
