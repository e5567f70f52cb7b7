# Bugs: queries

| Entry | Bug |
| --- | --- |
| [a-deleted-neighbour](a-deleted-neighbour.md) | A walk still saw the links of an entity that its transaction had deleted |
| [case-of-a-long-string](case-of-a-long-string.md) | Changing the case of a long string held a lane |
| [conflict-after-first-rows](conflict-after-first-rows.md) | A query that only read met a conflict after its first rows |
| [empty-batch](empty-batch.md) | A large value cut a query's answer short |
