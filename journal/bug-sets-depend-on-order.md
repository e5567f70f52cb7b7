# Sync files gave different results in different orders

Found by a model, testing independently.

**How it showed.** A complete set erased the files of an incomplete one from the same base, whose `--apply` had succeeded. A scenario waited
for ever if a newer set of its parent came first. An interrupted sync that waited behind another run started over.

**Cause.** Incomplete sets wrote into the mirror, where only one run fits. A set no newer than the mirror was dropped with the fork points
that it brought, and so was a mirror that lost its name. Holdings left out spooled runs.

**Fix.** Files wait in the spool until their set is complete; only a direct sync, which can be sent again, writes at once. An outdated set
goes to a hidden copy, unless the mirror has had and dropped such stamps. A mirror that lost its name still serves as a base. Holdings list
spooled direct runs.

**Cost.** Incremental sets are written twice. An outdated set takes disk space for 7 days.

**Test.** `SetOrderTest`, which applies four sets in all 24 orders.
