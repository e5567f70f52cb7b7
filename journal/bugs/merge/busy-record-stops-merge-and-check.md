# One often-written prop stopped merges and `check`

**Found by** a model, testing independently. Both ended in `InvalidArgument` once the versions of one record took an eighth of the heap.

**Cause.** `Ancestry.hasCommit` read every version to learn whether there is one, and `check` bounded their number but not their bytes.

**Fix.** The merge reads only newest versions, since remains name the commit before the sweep. A page of `check` may end inside a record, and the next goes on below the oldest stamp that was compared.

**Tried first.** Taking fewer versions of each record where a replica had no room. That let `check` say ok over damage in the older ones, as it already did beyond 100,000 versions.

**Cost.** `check` takes as long as the history is large.

**Test.** `MergeProgressTest.recordWithAVastHistoryStopsNeitherAMergeNorACheck`, `CompareTest.checkFindsDamageBelowAVastHistory`.
