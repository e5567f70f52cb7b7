# Where the manual narrows a promise

A model that had not written the manual listed some 90 places where it takes back part of a promise. Another went through the list with one question: does it give a wrong result, a loss or a leak, in silence and with default settings?
Most end in a refusal that names its cause, or are among the known issues. These were left to decide, by reading the code.

| Place | Verdict |
| --- | --- |
| Text compared with a date was null | [A bug, fixed](../bugs/queries/date-compared-with-text.md) |
| The time of a transaction changed between its queries | [A bug, fixed](../bugs/queries/time-of-a-transaction.md) |
| Of two weak queries that set different props of one link, one wins | [Since fixed](../bugs/queries/weak-query-loses-a-links-prop.md). The verdict was: in weak commits the higher stamp wins for each link. Reading the link again at the commit, as `put` does, would let one busy link starve a query that sets thousands. Queries are strong by default |
| A query that sets a link's prop takes the link from its tables | Not silent: the next correction stops and asks. Keeping the tables looked like the fix, but an import would then remove a link with a user's prop unasked |
| A shortest path may share a relationship with another pattern of its clause | [Since refused](../bugs/queries/shortest-path-reuses-a-relationship.md). To exclude it would turn the shortest path into a longer one, depending on the order of the search |
| The texts of times do not sort by time | The TCK demands those texts, and a time is stored only through an explicit `toString` |
| After a limited merge, a value that the source puts back stays | As after a pick in Git. The target's user chose that value |
| Links with generated keys never give a `route` conflict | Nothing stored says that one replaces another, and guessing [dropped unrelated additions](../bugs/merge/additions-that-share-a-key.md) |
| `sync --apply` of an incomplete set exits with 0 | Chunks may come in any order and any number of runs. It lists the set as waiting, and publishes nothing |
| A sync also sends the hidden parents and merged branches | The partner needs them as bases, and the manual says so |
