# A cluster within its limits could not be backed up, or restored, or lost two nodes trying

**Found by** models, testing independently, as three bugs.

**How it showed.** With 61% of the allowed branches, the first backup was refused for want of rows. With 3,000 forks of 500 short labels, it ended two of three nodes of 256 MiB. With 2,000 it succeeded, and the restore on the same heap was refused as too large for one request.

**Cause.** The limits counted what a branch and a label take at rest. A backup adds pins for each branch, and a plan and a restore hold every label as three objects. The plan was on no account.

**Fix.** A name and its labels count with a [reserve](../../design/counting-at-the-doors.md#the-catalog) for their backups, and `SyncSource.plan` draws `PlanWeight` before it builds. A catalog from before the limit gets a refusal that names the heap.

**Cost.** A heap of 1 GiB allows about 42,000 branches where it allowed 131,000, though at that many no backup had room. It allows about 2.3 million short labels where it allowed 5.6 million.

**Test.** `FullCatalogTest.whatUsersCanStoreIsBackedUpAgainAndAgainAndRestoredOnTheSameHeap`, for each way to fill the catalog, and `anOverfullCatalogStartsAndShrinks`.
