# Sync files gave different results in different orders

Found by a model, testing independently.

**How it showed.** A complete set erased the files of an incomplete one from the same base, whose `--apply` had succeeded. A scenario waited
for ever if a newer set of its parent came first. An interrupted sync that waited behind another run started over.

**Cause.** Incomplete sets wrote into the mirror, where only one run fits. A set no newer than the mirror was dropped with the fork points
that it brought, and so was a mirror that lost its name. Holdings left out spooled runs.

**Fix.** Files wait in the spool until their set is complete; only a direct sync, which can be sent again, writes at once. An outdated set
goes to a hidden copy, unless the mirror has had and dropped such stamps. A mirror that lost its name still serves as a base. Holdings list
spooled direct runs.

A tester then found that each spool left a catalog row for a retention, so hourly sets of 3,000 scenarios filled the partner's catalog. A run
of one chunk is complete when it arrives, and now takes a free mirror at once. If a rival displaces it before it is booked, the call fails
and is repeated. Erasing spools early was the other way, but another command may still be reading one. The tests are
`smallChangesLeaveNoRowsInThePartnersCatalog` and `setOfOneChunkIsKeptWhileACompleteRivalIsPublished`.

**Cost.** Incremental runs of several chunks are written twice, and leave a row for a retention. An outdated set takes disk space for 7 days.

**Test.** `SetOrderTest`, which applies four sets in all 24 orders.
