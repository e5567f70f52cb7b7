# Bugs: queries

| Entry | Bug |
| --- | --- |
| [a-deleted-neighbour](a-deleted-neighbour.md) | A walk still saw the links of an entity that its transaction had deleted |
| [a-duration-joined-to-a-text](a-duration-joined-to-a-text.md) | A stored date plus a duration gave two joined texts, and a leap day moved to the 28th |
| [case-of-a-long-string](case-of-a-long-string.md) | Changing the case of a long string held a lane |
| [conflict-after-first-rows](conflict-after-first-rows.md) | A query that only read met a conflict after its first rows |
| [empty-batch](empty-batch.md) | A large value cut a query's answer short |
| [percentile-of-a-flood-wave](percentile-of-a-flood-wave.md) | A percentile of values that rise and then fall took quadratic time |
