# A Hudi table was imported with the rows that it had deleted

**Found by** a model that tested the code.

**How it showed.** A folder with `.hoodie` and two versions of one file gave the links of both, and a river forked.

**Cause.** Only Delta Lake's log was known. Every other hidden folder was passed over, and Iceberg's and Paimon's logs lie above the folder of the files.

**Fix.** `TableFormats` looks in each folder, and in those that it may be a partition of. It compares the files with the logs of Delta Lake, Spark's streams and Databricks, and refuses the other formats by name. A hidden folder that it does not know is refused if it holds more than tables, and lies beside files that a program wrote. The layouts in the tests are made by hand, not by those programs.

**Weighed and dropped.** A list of formats alone fails again with the next format. Refusing every hidden folder would stop a folder of CSV files with a `_old` in it. Reading each format's log needs Avro and a model of each timeline.

**Cost.** A Hudi, Iceberg, Paimon or Hive table that has only ever had inserts is refused too, as is a folder such as `_notes` beside Parquet files. Naming the files gets past both. DuckLake's catalog is elsewhere, so only its files of deletions show.

**Test.** `FoldersTest`, from `aTableWhoseFilesMayNotBeItsRowsIsRefusedByName` on.
