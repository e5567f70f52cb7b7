# Bolt's counters were not the query's net effect

**Found by** a model, reading the manual.

**How it showed.** A replaced label did not count as removed, and an index command counted nothing. Setting one prop of a relationship counted all its props. `DETACH DELETE` counted no stored relationship.

**Cause.** The counts came from the final state of each change, without the state before it.

**Fix.** A changed label is compared with the stored one. A link's change keeps the names that were assigned, and whether each was there. An index command counts unless its `IF NOT EXISTS` or `IF EXISTS` applies, and its summary then has the type `s`.

**Cost.** Such a command asks the catalog once more. It goes by the indexes of that moment, so it misses a rival's command in the same instant, and earlier ones of its own transaction, which wait for the commit.

**`DETACH DELETE`** sends one edit, and only the commit read the links, after the summary had gone out. Over Bolt the query now counts their keys, page by page, with the transaction's earlier edits over them. A link between two deleted entities counts at its source.

Listing them as a query does was weighed and not built: they would count as read, and a hub that keeps getting links could never be deleted. So the count is that of the snapshot. It costs one more read of those links, within the query's timeout: in one run on a busy machine, the query for a hub of 600,000 links took 1.6 s, and its commit 8.5 s. Our own clients report no counters, and do not pay it.

**Tests.** `test_bolt_counters.py`.
