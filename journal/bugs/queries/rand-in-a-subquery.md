# rand() in a subquery was drawn once for all rows

**Found by** a model, testing independently.

**How it showed.** A sample by `WHERE EXISTS { ... rand() < 0.5 }` had all rows or none.

**Cause.** `Functions.varies` did not look into subqueries, so the planner tested the condition before the scan.

**Fix.** It visits the whole expression.

**Cost.** None.

**Test.** `NamesTest.randInASubqueryIsCalledForEachRow`.
