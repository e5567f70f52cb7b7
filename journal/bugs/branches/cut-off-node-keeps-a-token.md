# A node that is cut off accepts a revoked token

**Found by** a model, reading the code.

**How it shows.** `token revoke` names the node as not having heard, and the node goes on serving that token's weak reads.

**Cause.** No message reaches it.

**Fix for commits.** They end with the node's [lease](../../design/commit-lease.md).

**Why reads go on.** It sees the same whether or not a token was revoked, and weak reads are promised throughout a partition. Leases on tokens would bound the time, by ending all work on a node that has not heard the catalog for so long. See [revocation](../../design/revocation.md).

**Fixed for retired nodes.** The command succeeds without their answer, so one that was retired and then cut off served a token whose revocation had succeeded. Nothing needs such a node to serve in a partition. It now does so only for 3 s after it last asked the catalog and was answered (`ServingLease`), and a revocation waits 4 s for it. That costs two reads of the catalog a second while it runs. A node that was cut off first does not know that it has retired, and the command used to succeed all the same. A node now writes into its row that it has stored its retirement, and `retire --lost` and `revive` write the operator's word there. Without either, the command fails. A node that returns clears the word, or it would excuse a later cut.

**Why a declared loss is believed.** After `retire --lost`, a revocation succeeds though the node may only be cut off. Waiting for its lease would not make that true: its commits and strong reads end with the lease, but its weak reads must not. So no wait lets the command say more than the operator has, and without that word it could never succeed again. `aNodeThatWasDeclaredLostButOnlyCutOffServesNoRevokedToken` is marked as expected to fail.

**Test.** In `RevokedTokensTest`: `aRetiredNodeThatIsCutOffServesNoTokenWhoseRevocationHasSucceeded`, `aRevocationFailsForANodeThatWasRetiredWhileCutOffUntilItIsDeclaredLost` and `aNodeThatIsCutOffIsNamedAndServesTheTokenUntilItHears`.
