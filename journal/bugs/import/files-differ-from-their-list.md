# A table with leftover or missing parts was imported as whole

**Found by** a model that tested the fixes with files from the real writers.

**How it showed.** Dask and fastparquet wrote two rows over a table of four. Their `_metadata` listed two, and import loaded four. A Delta table that lacked one of its files loaded half of its rows, after which `--replace-all` would delete the rest.

**Cause.** `_metadata` was passed over as a hidden file. The logs of Delta Lake and of Spark's streams were compared with the files in one direction only.

**Fix.** The rows that `_metadata` counts must be those of the table's files. If a whole table is given, each file that its log adds must be there. The logs are now parsed as JSON, since the former pattern also took a partition column called `path` for a file.

**Weighed and dropped.** Comparing the names in `_metadata` would say which file is wrong, but the Parquet library does not give them.

**Cost.** Each file's footer is read once more. A table that another program has appended to, without renewing `_metadata`, is refused too. Leftover and missing files with equally many rows cancel out. A writer that keeps no list leaves nothing to compare.

**Test.** `ParquetTest.aFolderWhoseSummaryCountsOtherRowsIsRefused` and `FoldersTest.aTableThatLacksAFileOfItsLogIsRefused`.
