# A node that is cut off accepts a revoked token

**Still open. Found by** a model, reading the code.

**How it shows.** `token revoke` names the node as not having heard, and the node goes on serving that token's weak reads.

**Cause.** No message reaches it.

**Why there is no fix.** It sees the same whether or not a token was revoked, and weak reads are promised throughout a partition. Leases on tokens would bound the time, by ending all work on a node that has not heard the catalog for so long. See [revocation](../../design/revocation.md).

**Test.** `RevokedTokensTest.aNodeThatIsCutOffServesNoRevokedToken`, marked as expected to fail.
