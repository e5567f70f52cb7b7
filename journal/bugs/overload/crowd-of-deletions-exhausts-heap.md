# A crowd that deletes many branches ended two nodes

**Found by** a model, testing independently. Release 0.6.0 has it too.

**How it showed.** 100 threads called `delete_branches` with 20,000 names each, which need not exist. Two of three nodes of 192 MiB ended.

**Cause.** Each call's `Draft` holds a guard for each name while it waits for the catalog. The reply is small, so the [door](../../design/counting-at-the-doors.md#calls) saw nothing of that.

**Fix.** `BulkDeletion` reserves 1 KiB for each name before it begins, as a fork does for its own. That is an estimate, and low for names that exist, whose number the catalog bounds.

**Cost.** Such calls wait for each other on a small heap.

**Test.** `FullCatalogTest.aDeletionDrawsForEachNameThatItIsGiven`.
