# What a revival lost of a merge passed for deleted

**Found by** a model, testing independently.

**How it showed.** A study was merged into `main`, one of whose shards was then revived without that commit. After `main` was accepted, merging the study again brought nothing. Merging `main` into the study, or rebasing it, removed the lost entities from their only copy.

**Cause.** The merge's marker lay on a shard that had survived, so the study's snapshot was the base. Accepting a branch erased the only record of which commits might be partial.

**Fix.** Accepting records that stretch of stamps (`DamagedStretches`), and syncs and backups carry it in the branch's descent. A marker from such a stretch neither makes a base nor is handed on.
The one at the kept stamp takes its place (`DamagedMarkers`), so the next merge brings what was lost. If that stamp is no longer stored, a merge between the two is refused, and `--from-fork-point` is the way on.

**Ways not taken.** Merely ignoring the marker falls back to the fork point in silence, which misses values that were put back. Removing the markers by a commit would have to be atomic with the acceptance, and miss the forks of that stretch.

**Cost.** A catalog row for each accepted branch and a new field, both from cluster version 2 on, so branches that were accepted earlier are not covered. What the target has since undone of the partial merge comes again with the next one.

**Test.** `MergeAfterRevivalTest`.
