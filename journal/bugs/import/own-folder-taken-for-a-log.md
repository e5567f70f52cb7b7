# A user's `metadata` or `snapshot` folder got `data` refused as a table format

**Found by** a model that tested the fixes with files from the real writers.

**How it showed.** `data/rivers.csv` beside `metadata/rivers.metadata.json` was refused as Iceberg, and beside an export in `snapshot/snapshot-1` as Paimon. 0.4.1 had loaded both rightly.

**Cause.** The signs of [table formats](table-formats-keep-old-rows.md) were wider than what those formats write.

**Fix.** Iceberg needs a numbered metadata file or a list of manifests, and a sign inside a folder must be a file. Tables that PyIceberg wrote are still refused, in both of its layouts.

**Cost.** None.

**Test.** `FoldersTest.aUsersOwnFolderBesideTheDataIsNoTablesLog`.
