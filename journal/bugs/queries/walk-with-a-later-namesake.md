# A later star or namesake made a walk list all paths

**Found by** a model, testing independently.

**How it showed.** A `DISTINCT` walk over 40 braids ran into its timeout if a later clause had `*`, `FILTER`, or another variable of the same name.

**Cause.** The planner counted spellings in the whole query to learn whether a list is used, and took any star for a use.

**Fix.** There is now [one pass that resolves all names](../../design/names-in-queries.md).

**Cost.** None.

**Test.** `NamesTest.aLaterStarOrNamesakeDoesNotMakeAWalkListAllPaths`.
