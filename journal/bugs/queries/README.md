# Bugs: queries

| Entry | Bug |
| --- | --- |
| [case-of-a-long-string](case-of-a-long-string.md) | Changing the case of a long string held a lane |
| [conflict-after-first-rows](conflict-after-first-rows.md) | A query that only read met a conflict after its first rows |
| [empty-batch](empty-batch.md) | A large value cut a query's answer short |
