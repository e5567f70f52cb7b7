# Durations of Spark and fastparquet, and decimals of CockroachDB, loaded as other values

**Found by** a model that tested the code.

**How it showed.** 90 minutes became 5400000000 from Spark and `01:30` from fastparquet. A decimal of 3.50 in CockroachDB's form became 8586662.88.

**Cause.** Each writer keeps what Parquet has no type for in a schema of its own, and only Arrow's was read, by the position of the leaves. CockroachDB stores a decimal's digits as text.

**Fix.** `WriterTypes` reads the schemas of Arrow, Spark, Avro and pandas, and matches columns by name. A value whose type there is not known is refused with the column and the type, unless it is text, bytes or a fraction under Arrow, Avro or pandas. Arrow's schema wins, since it copies the others' from files that it has read. A binary decimal whose bytes spell a number is refused if the writer is CockroachDB or the value exceeds its precision.

**Weighed and dropped.** Parsing CockroachDB's text would misread a release that follows the format, since the bytes of `12` are also 125.94. Refusing every value beyond its precision would stop writers that only declare too few digits.

**Cost.** An integer under an unknown extension type of Arrow needs `--ignore-column`, though it may be a plain count. Short decimals as text from an unknown writer cannot be told from numbers. The fixtures imitate the writers' metadata with pyarrow.

**Test.** `ParquetTest.aTypeThatOnlyItsWriterRecordsIsReadOrRefusedByName` and `aDecimalThatIsStoredAsTextIsRefused`.
