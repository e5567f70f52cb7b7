# One often-written prop stopped merges and `check`

**Found by** a model, testing independently. Both ended in `InvalidArgument` once the versions of one record took an eighth of the heap.

**Cause.** `Ancestry.hasCommit` read every version to learn whether there is one, and `check` bounded their number but not their bytes.

**Fix.** The merge reads only newest versions, since remains name the commit before the sweep. `check` takes fewer versions of each record on a page that a replica has no room for.

**Cost.** On such a page, older versions are not compared between replicas.

**Test.** `MergeProgressTest.recordWithAVastHistoryStopsNeitherAMergeNorACheck`.
