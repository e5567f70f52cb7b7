# A folder gave rows from backups and from files that Delta Lake had removed

**Found by** a model, testing independently, as a lead. A test then confirmed it.

**How it showed.** `g.csv~` overrode `g.csv`, and an overwritten Delta table gave its old rows too.

**Cause.** Only names that begin with `.` or `_` were left out.

**Fix.** A backup is left out beside its original, and refused without it. A Delta table is refused unless its log is whole, removes nothing, and adds every file.

**Cost.** Such a table has to be written out first.

**Tried, or weighed and dropped.** Following the log needs checkpoints and deletion vectors, which would be a new feature.

**Test.** `FoldersTest.anEditorsCopyIsNoPartOfTheData`, `aFileThatAFailedDeltaWriteLeftIsRefused` and `aDeltaTableIsRefusedOnceItHasReplacedAFile`.

**Found later** by a model that tested the fix. One partition's folder was read without the Delta Lake log above it. That log is now checked. Test: `FoldersTest.onePartitionOfADeltaTableIsCheckedAgainstItsLog`.
