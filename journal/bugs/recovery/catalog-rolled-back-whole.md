# A catalog whose disks have all gone back overwrites newer copies

**Found by** a model, while it fixed `retire --lost`.

**How it shows.** All members of the catalog are put back, and other nodes are not. No member waits for anybody, so no operator is asked. Revoked tokens work again, and forks are gone, with their ids free for new ones.

**Cause.** A node learns that its copy differs only after the catalog has begun to take changes, and then replaces its copy.

**Fix, in part.** Before its copy goes, the node hands the catalog its revocations and the ids of the branches that are missing, and logs their names (`ForgottenCopies`). Splits and moves are found from the replicas.

**Left.** The forks, tags and protections are lost. The old catalog accepts a revoked token until a node with a newer copy has reached it. A node that stops between losing its copy and handing it over hands over nothing.

Putting the rows back is not safe: names may have been taken, and parents pruned. The real fix is that a catalog whose members have all booted serves nothing until it has compared itself with every node that is present. That makes any dead node an operator's matter after a full power cut, and was not built.

**Test.** `OldCatalogTest.aRevocationOutlastsARollbackOfAllItsMembers`. `soDoesAFork` is marked as failing. The ids have no test of their own.
