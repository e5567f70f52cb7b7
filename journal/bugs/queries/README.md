# Bugs: queries

| Entry | Bug |
| --- | --- |
| [case-of-a-long-string](case-of-a-long-string.md) | Changing the case of a long string held a lane |
| [empty-batch](empty-batch.md) | A large value cut a query's answer short |
