# Parquet with a list column was refused if a row group was empty

**Found by** a model, testing independently.

**How it showed.** "Failed to fetch metadata for row group 0".

**Cause.** The library fails on such a group.

**Fix.** Such a file is read group by group, and the rows are counted against the footer.

**Cost.** None.

**Tried, or weighed and dropped.** Skipping rows and taking the next ones still opens an empty group at the same offset.

**Test.** `ParquetTest.emptyRowGroupsArePassedOver`.
