# A restored cluster does not prune mirrors that only its original has synced

**Found by** a model, reading the code.

**How it showed.** A branch was synced, restored into a new cluster and deleted there. `sync --prune` kept its mirror for good.

**Cause.** A mirror goes only if the source has its last sync on record, and no backup held that record.

**Fix.** A manifest lists the stamps of the syncs whose commits it has, and a restore keeps those of the last backup of all branches. Syncs that only passed a mirror on are left out, since no mirror is restored. Trusting every stamp below the restore's would need no list, but the original may itself have lost a branch in a rollback that no timeline shows. Listing branches as well as stamps would put a megabyte into each manifest of a cluster with 3,000 forks.

**Cost.** A field of the manifest and a table of the catalog, from cluster version 2 on, with about 160 entries for each predecessor. A cluster that is restored from an older backup has no proof, and names the mirrors that it keeps.

**Test.** `LastCopiesTest.aRestoredClusterPrunesTheMirrorsThatItsOriginalSynced`, and the two after it.
