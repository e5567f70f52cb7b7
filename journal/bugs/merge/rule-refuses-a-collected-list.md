# A rule took an old violation for a new one, if its collected list was not a column of its own

**Found by** a model that tested [an earlier fix](rules-have-their-own-equality.md) on real processes. That fix caused it, and no release has it.

**How it showed.** The target had two gauges with one code. A merge that set an unrelated prop of one of them was refused, if the rule's `collect` was inside a map, was sliced, or followed an `ORDER BY` that left ties.

**Cause.** A query meets the entities that a merge edits in another order than stored ones. A list counted as unordered only if it was a bare `collect` of unsorted rows, so in doubt the order counted.

**Fix.** In doubt it no longer counts. `UnorderedLevels` follows collected lists through all expressions and clauses, and tells for each column how many levels of nested lists have no order.

**Rejected.** Ignoring the order of all lists in a query that has any `collect` is shorter. But it would let `RETURN g.stages, collect(g)` take `[2, 1, 3]` for `[3, 1, 2]` again.

**Cost.** As in 0.6.0, the order does not count after an `ORDER BY` without ties, nor for a stored list that shares a map with a collected one. And a rule that picks from rows in no order, as `collect(g.n)[0]` does, can still give another row for the same graph.

**Tests.** `RulesTest.aCollectedListHasNoOrderWhereverItEndsUp` failed before the fix, for four of its eleven queries. `aStoredListKeepsItsOrderBesideACollectedOne` guards the other side.
