# A revoked admin could still revive shards and accept branches

**Found by** a model, reading the code.

**How it showed.** In the simulation, either call was held up on its way to the catalog. Its token was revoked meanwhile, and it then succeeded.

**Cause.** Both changed the catalog directly, and so checked the token only when they were let in.

**Fix.** The acceptance goes through `ClientChange`. A revival of shards checks the token in the update that decides it. A revival of the catalog has no such update, and checks the newest catalog that any node has, where it had asked only its own node's copy.

**Cost.** None.

**Test.** `RevokedTokensTest.anAdminWhoIsRevokedDuringTheCallNeitherRevivesNorAccepts`. `RevokedReviverTest` covers a revival of the catalog, and fails if only the node's own copy is checked.
