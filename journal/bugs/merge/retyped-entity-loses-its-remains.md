# The remains of a retyped entity were pruned too early

**Found by** a model, testing independently. An entity was merged into `main`, retyped there, and collected. Later merges with its fork took the sweep for a deletion, and a `put` wiped the fork's props.

**Cause.** Remains stay if a relative has merged since the entity was created, and the sweep takes that time from its oldest stored version. Pruning had removed all versions from before the merge.

**Fix.** While a relative may have the entity, pruning spares its oldest header.

**Cost.** One more header for each such entity that was retyped, also on mirrors. An entity whose first header is gone already is not helped.

**Test.** `MergeReusedIdsTest.retypedEntityThatCameByAMergeKeepsItsRemains`.
