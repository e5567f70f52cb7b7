# Bugs: queries

| Entry | Bug |
| --- | --- |
| [a-deleted-neighbour](a-deleted-neighbour.md) | A walk still saw the links of an entity that its transaction had deleted |
| [a-duration-joined-to-a-text](a-duration-joined-to-a-text.md) | A stored date plus a duration gave two joined texts |
| [across-crowds-itself-out](across-crowds-itself-out.md) | A query across branches took its own time and memory |
| [across-forgets-freshness](across-forgets-freshness.md) | A weak query across branches was stale in a cut, and did not say so |
| [bolt-repeats-an-index-command](bolt-repeats-an-index-command.md) | An index command that a Bolt driver repeated reported an error |
| [call-sees-what-it-did-not-import](call-sees-what-it-did-not-import.md) | A subquery inside CALL saw variables that were not imported |
| [calls-of-rand-share-a-value](calls-of-rand-share-a-value.md) | Two calls of rand() gave one number |
| [case-of-a-long-string](case-of-a-long-string.md) | Changing the case of a long string held a lane |
| [coalesce-computes-all](coalesce-computes-all.md) | coalesce failed on an argument that it did not need |
| [collect-distinct-across-branches](collect-distinct-across-branches.md) | Nodes from collect(DISTINCT) had the props of the first branch |
| [conflict-after-first-rows](conflict-after-first-rows.md) | A query that only read met a conflict after its first rows |
| [conversions-hold-a-lane](conversions-hold-a-lane.md) | `toFloat` of long texts froze all nodes |
| [count-of-a-union](count-of-a-union.md) | COUNT of a union without RETURN was at most 1 |
| [date-compared-with-text](date-compared-with-text.md) | A stored date compared with `date()` dropped every row |
| [delete-takes-the-successor](delete-takes-the-successor.md) | A deleted node's variable acted on its successor |
| [empty-batch](empty-batch.md) | A large value cut a query's answer short |
| [exists-of-a-condition](exists-of-a-condition.md) | exists() of a condition was always true |
| [foreach-by-clause](foreach-by-clause.md) | FOREACH ran each clause for all items before the next |
| [giving-way-in-a-monitor](giving-way-in-a-monitor.md) | A query could give way while it held a monitor |
| [image-changes-a-limited-walk](image-changes-a-limited-walk.md) | An image changed what a limited walk returned |
| [index-command-acts-twice](index-command-acts-twice.md) | An index command whose reply was lost reported an error |
| [index-command-in-the-past](index-command-in-the-past.md) | Index commands acted in a read of the past |
| [index-without-an-owner](index-without-an-owner.md) | Any writer could drop an admin's index |
| [lenient-conversion-raises](lenient-conversion-raises.md) | toIntegerOrNull failed on a large number |
| [long-numeral-is-null](long-numeral-is-null.md) | toFloat of a long numeral was null |
| [nested-lists-halt-nodes](nested-lists-halt-nodes.md) | Lists nested over many clauses halted nodes |
| [own-values-after-a-change-of-type](own-values-after-a-change-of-type.md) | A scan of a fork's own values misjudged an entity whose type it has changed |
| [own-values-in-a-copy](own-values-in-a-copy.md) | A restored branch or a mirror did not count as its own a value that equals the inherited one |
| [own-values-of-put-import-and-rebase](own-values-of-put-import-and-rebase.md) | A scan of own values dropped results that equal the inherited ones |
| [percentile-of-a-flood-wave](percentile-of-a-flood-wave.md) | A percentile of values that rise and then fall took quadratic time |
| [rand-in-a-subquery](rand-in-a-subquery.md) | rand() in a subquery was drawn once for all rows |
| [rebase-drops-an-equal-own-value](rebase-drops-an-equal-own-value.md) | A rebase drops an own value that equalled the inherited one (open) |
| [regex-alternatives](regex-alternatives.md) | Alternatives that differ in case matched the wrong rows |
| [regex-for-a-uuid](regex-for-a-uuid.md) | The usual expression for a UUID was refused |
| [regex-hyphen](regex-hyphen.md) | With (?i), a hyphen before a Chinese letter was refused |
| [remove-of-an-absent-prop](remove-of-an-absent-prop.md) | Removing a prop that a link lacks took it from its table |
| [revoked-token-drops-an-index](revoked-token-drops-an-index.md) | A revoked token dropped an index |
| [sample-across-branches](sample-across-branches.md) | A random sample across branches favoured the small ones |
| [search-after-an-own-add](search-after-an-own-add.md) | With an index, two transactions that add and then search both committed |
| [shortest-path-beside-another](shortest-path-beside-another.md) | A shortest path could not be compared with another path |
| [shortest-path-over-a-bound-list](shortest-path-over-a-bound-list.md) | shortestPath over a bound list gave no row |
| [shortest-path-reuses-a-relationship](shortest-path-reuses-a-relationship.md) | A shortest path used a relationship that its `MATCH` had used already |
| [sigma-between-pieces](sigma-between-pieces.md) | toLower gave a sigma the wrong form in long text |
| [star-at-the-end-of-a-call](star-at-the-end-of-a-call.md) | RETURN * was refused in a CALL with imports |
| [stars-are-expanded-without-a-limit](stars-are-expanded-without-a-limit.md) | A query of many stars was planned for minutes |
| [subquery-beside-an-aggregate](subquery-beside-an-aggregate.md) | A subquery beside an aggregate forgot its node |
| [table-waits-in-a-partition](table-waits-in-a-partition.md) | A weak query that scans hung on a node that was cut off |
| [time-of-a-transaction](time-of-a-transaction.md) | `datetime.transaction()` changed within a transaction |
| [variable-read-as-a-keyword](variable-read-as-a-keyword.md) | A variable named inf or all was read as a keyword |
| [walk-with-a-later-namesake](walk-with-a-later-namesake.md) | A later star or namesake made a walk list all paths |
| [warning-for-a-removed-prop](warning-for-a-removed-prop.md) | No warning named a prop that had been removed |
| [weak-query-loses-a-links-prop](weak-query-loses-a-links-prop.md) | Of two weak queries that set different props of one link, one was lost |
