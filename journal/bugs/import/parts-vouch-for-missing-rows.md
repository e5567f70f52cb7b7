# Imports in parts reported success with rows missing

**Found by** a model, testing independently on real processes. None of the three was in a release.

| What the user did | What the branch got | Cause | Fix |
| --- | --- | --- | --- |
| Wrote a file anew while its part waited for the others | 20,000 of 24,000 links | The checksum was compared only at a part's start, and the final count compares the branch with the rows that were read | A file's size and time are compared before and after each step that writes from it |
| Imported an export in which a copy had left one file empty. A whole import did the same, and running the export's part again did not mend it | 23,816 of 24,000 links | Only the number of files was checked, and an empty piece is legal | Marks hold the files' sizes. An import refuses a part that differs, and its export writes those pieces again |
| Imported, reset the branch, wrote one entity, and imported again within a week | None of the 12,000 entities | All steps had their marks, and only an empty branch counted as changed | Each part records the digest of its range. A run after the end succeeds only if that still holds |

In each, a mark was taken to vouch for something that it had not stored.

**Cost.** Files of an export in parts that were edited or compressed on purpose are refused until the folder `marks` is deleted. A file that is rewritten with the same size and time, while its part runs, is still not noticed.

**What held.** CSV with quoted line breaks and a header inside a cell, gzip with several members, and Parquet with several row groups each gave the digest of a whole import, with one part running twice at once.
A part's share is whole files, so no row lies at its edge. A part that was killed six times, and a killed part of an export, resumed to the same digest. Another writer, a file given twice and a gzip file that was cut short were refused.
None of 73 spellings of one table, as spreadsheets and people save it, lost or repeated a row.

**Test.** `PartsTest`: `aFileThatChangesWhileItsPartWaitsIsRefused`, `anExportWithAnEmptiedFileIsRefusedUntilItsPartHasRunAgain` and `anImportThatHasEndedDoesNotVouchForABranchThatHasChanged`.
