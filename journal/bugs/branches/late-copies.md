# A late copy of a request undid a later call

**Found by.** A model, testing independently.

**How it showed.** After a short cut, a node carried out its copy of a request that had long succeeded elsewhere. That undid a later `ttl`, `protect` or `retire --cancel`, deleted a newer branch, or replaced a new admin token with one whose secret nobody had.

**Cause.** Only some calls had receipts, and none said what its caller had seen.

**Fix.** [Every change has an id and a ticket](../../design/catalog-changes.md).

**Cost.** See there.

**Tests.** `LateCopiesTest`, `ChangesTest`.
