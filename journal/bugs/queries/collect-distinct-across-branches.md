# Nodes from collect(DISTINCT) had the props of the first branch

**Found by** a model, testing independently.

**How it showed.** `max(r.peak)` after `collect(DISTINCT r)` was 3 or 9, by the order of the branches.

**Cause.** The aggregate told nodes apart by id, and kept the first with the body that it carried. Only the keys of a grouping went through `JointGraph.asKey`.

**Fix.** The arguments of a `DISTINCT` aggregate are compiled as keys, in the one place where aggregates are compiled. That also covers one after an `ORDER BY`, which had the same fault. `count` is left out, since it shows no value and may count relationships.

**Cost.** Reading such a node's props, returning it whole, and `collect(DISTINCT relationship)` are now refused across branches, as with `WITH DISTINCT`.

**Test.** `AcrossAsAloneTest.aNodeThatStandsForAllBranchesHasNoProps`, both of whose cases failed before.
