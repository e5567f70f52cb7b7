# A weak commit conflicted after a cut of two minutes

**Found by** a model that reviewed [collection without a dead node](../../design/dead-nodes.md), before any release.

**How it showed.** A weak transaction read garbage, its node was cut off for 130 s, and a pass flagged that garbage and rightly deferred it. A commit that linked to it just after the heal raised `Conflict`, on six seeds of six.
Weak transactions never conflict, and 0.5.0 would have committed this one.

**Cause.** A node that has not heard the catalog for two minutes may have been given up, so it has the shards check that nothing named was flagged since the snapshot. That check fails as a read does.
The node asked the catalog only every 5 s, and the existing test waited for a healthy cluster before it committed.

**Fix.** A transaction of over 30 s first has its node ask the catalog, and waits up to 5 s for that. If the doubt remains and the check fails, a weak transaction gets `Unavailable`.

**Cost.** From two minutes into an outage of the catalog, such a long transaction commits 5 s later.

**Tests.** `HoldsTest.itsWeakTransactionCommitsInTheMomentAfterACutOfMinutes` and `weakTransactionIsNeverToldOfAConflictThoughItsNodeLacksTheCatalog`.
