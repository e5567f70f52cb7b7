# `branch purge` frees nothing of a branch that was restored alone

**Found by** a model, testing independently.

**How it showed.** After a delete and a purge, the store still had all 175 MiB, and no list showed what held them.

**Cause.** Such a branch is an empty fork of a mirror, which the restore has only deleted. That stays for a retention, and its unnamed parents for a week.

**Fix.** A purge takes those copies along, once no other branch descends from them.

**Weighed and dropped.** Purging them at the end of the restore takes an admin's token, and would take the unnamed parents out of service while the branch lives.

**Test.** `RestoreIntoUsedClusterTest.purgingARestoredBranchTakesItsCopiesOnceNoForkNeedsThem`.
