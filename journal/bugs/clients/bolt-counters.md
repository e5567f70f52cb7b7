# Bolt's counters were not the query's net effect

**Partly fixed. Found by** a model, reading the manual.

**How it showed.** A replaced label did not count as removed, and an index command counted nothing. Setting one prop of a relationship counted all its props. `DETACH DELETE` counts no stored relationship.

**Cause.** The counts came from the final state of each change, without the state before it.

**Fix.** A changed label is compared with the stored one. A link's change keeps the names that were assigned, and whether each was there. An index command counts unless its `IF NOT EXISTS` or `IF EXISTS` applies, and its summary then has the type `s`.

**Cost.** Such a command asks the catalog once more. It goes by the indexes of that moment, so it misses a rival's command in the same instant, and earlier ones of its own transaction, which wait for the commit.

**Still open.** `DETACH DELETE` sends one edit, and only the commit reads the links, after the summary has gone out if the transaction is explicit. Counting them in the query was weighed and not built: it would read a hub's links twice, and within one request's timeout, where the commit takes as many requests as it needs. Deletes that work today would fail for the sake of a figure.

**Tests.** `test_bolt_counters.py`, whose last test is marked as expected to fail.
