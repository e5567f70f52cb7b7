# A snapshot that a revival had damaged passed for whole elsewhere

**Found by** a model, testing independently on real processes, for the two forms at home. The backup and the third cluster were a lead of an earlier fix, and were confirmed in the simulation.

**How it showed.** A partner's mirror lost its last sync in a revival, and a study had been forked from that sync.

- With that study synced home too, the merge of another study brought back what home had deleted.
- Home merged `main` into a fork of that study, and the fork into `main`. That deleted the entity which the mirror had lost.
- A restored partner and a third cluster took the snapshot for a base, where the partner itself refused.

**Cause.** The [mark](revived-mirror-stays-a-base.md) stayed on the partner, while the snapshot travelled as a fork point and in backups. And a side that stands on it was compared with a whole snapshot if one was nearer, so what it lacked passed for its deletions.

**Fix.** A run says which of its stops are damaged, and copies keep that and hand it on. A fork of such a snapshot always travels with it, and never as a difference from another. A restored copy that has one is not built on.

A side that stands on the snapshot lacks its records until it merges a later one of that branch. Until then the damaged copy is the base in both directions, and afterwards in neither (`DamagedSides`).
Two merges would break that rule, and are refused. One takes such a side into a target with no later snapshot, which would then claim the stamp without its records. The other brings the records without a later stamp.

**Cost.** Those refusals, also where the survivor had all records but could not show that. Merging the new mirror into the fork lifts them. A snapshot that an earlier release has already sent on has no mark there.

**A gap in that fix.** A model that tested this fix found a fork that had merged a later sync before the revival. That merge brought only the changes between the two, yet the fork passed for mended, and its merge at home deleted what the revival took.
Asking whether the merged snapshot is damaged does not help at home, where it is whole. So the mark now has the damaged copy's last stamp, and only a snapshot past that mends a side.
A side in between has no right base but its fork point. Its merges are refused unless the other side lacks the same records or holds an older snapshot as the source, and `--from-fork-point` mends it.
The cost: a study that merged the same stamp as the damaged mirror's last no longer mends a fork, and that merge is refused too.

**Tests.** In `RevivedPartnerTest`: `snapshotThatMayHaveLostRecordsIsNoBase…` (after a restore, where a fork of it was sent, and at home), `restoredCopyThatMayHaveLostRecordsIsNotBuiltOn`, `recordsThatAForkLacksAreNotItsDeletions…`, `forkThatHadMergedALaterSyncGetsItsRecordsFromTheForkPoint` and `forkThatLacksRecordsIsMergedIntoAnOlderStudyOnlyOnceItHasThem`.
