# A source that went back in time replaced mirrors unasked, by files or through a reused name

**Found by** a model, testing independently (the name), and by reading (the files, the backups and the revived catalog).

**How it showed.** After a return to a cold copy, a branch that the copy lacked was made again, and its sync replaced the lost branch's mirror if 128 other plans had come first,
or the copy was of 0.2.0. Any export from such a source, or from a revived one, replaced a mirror that was ahead. Backups of both histories could be restored together.

**Cause.** A deleted branch has no pins, so past the record of plans nothing told its stamp from a lost one. Files did not say which stamps their source had sent.
A revived catalog also knew only of the plans that its survivor had heard of, so the stamps that a revived shard put in doubt ended too early.

**Fix.** A cluster can only go back in time when it stops as a whole, which begins an era of its clock, or when its catalog is revived. If either happened since the last plan,
the next one records the time between the two as a pause (`Pauses`). This history sent nothing then. The source refuses a deleted branch's mirror at such a stamp,
exported runs list the pauses so that the partner can refuse, and manifests list them so that `restore` keeps to one history. A revived catalog takes everything up to its revival for possibly sent.

**Cost.** Exports after a cold copy or a revival need `--take-over` once. So does a mirror that is older than 32 pauses, if it is fed by files. 0.2.0 kept no record, so its last plan is
taken from its pins; a mirror that is newer than all of them is refused once, since a folder that erased the branch is the same as one that never had it.

**Other ways.** Keeping every plan's stamp grows without end, and cannot travel in each file. A mark of the newest stamp that was sent stops working with the first sync of another branch.

**Tests.** In `TwoHistoriesTest`: `mirrorOfALostBranchIsStillRefusedAfterManyOtherPlans`, `filesFromAColdCopy…`, `filesSinceAStampThatBothHistoriesSent…`,
`backupsFromBothSidesOfAColdCopyAreNeverMixed`, `exportThatARevivedCatalogNeverHeardOfIsNotBuiltOn`, and `sourceThatOnlyRestartsIsNeverRefused` for the other side.

**Since then** [timelines](../../design/timelines.md) decide which snapshots are lost, in place of the record of plans.
