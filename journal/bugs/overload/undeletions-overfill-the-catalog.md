# Undeletions filled the catalog until it could not be backed up

**Found by** a model, testing the catalog's new limit independently, before its release.

**How it showed.** It forked to the limit and deleted all, twice, forked again, and undeleted 15,211 branches. None was refused, the catalog stood at 2.7 times the users' share, and its backup was refused.

**Cause.** `Draft` asked for room only if a branch's row was new. An undeletion changes a row, and so passed for the cluster's own upkeep.

**Fix.** A deleted row that becomes listed is judged like a new one, as it is for quotas.

**Cost.** In a full catalog something must be deleted before a branch can be undeleted.

**Test.** `FullCatalogTest.anUndeletionNeedsTheRoomOfAFork`.
