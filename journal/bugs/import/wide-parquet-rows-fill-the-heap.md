# A Parquet table with a geometry for each reach ran `import` out of memory

**Found by** a model that tested the code.

**How it showed.** 40,000 rows of 12 KB failed in 512 MiB, even with that column ignored.

**Cause.** Hardwood sizes a batch by rows, and counts 16 bytes for a binary value.

**Fix.** Hardwood 1.1.0, with batches of 256 rows. The upgrade alone still failed. With both, the library read one row group of those rows with at most 157 MiB live.

**Weighed and dropped.** Leaving out ignored columns does not help an import that wants the geometry. A reader for each row group does not help pyarrow's files, whose groups have a million rows.

**Cost.** The setting is an internal property of the library, so a test pins its effect. Reading 2 million rows of 8 narrow columns took 8.9 s of processor time instead of 5.0 s, in one run each on a busy machine: 2 µs a row. Rows of over 100 KB may still need a larger heap.

**Test.** `ParquetTest.aRowGroupMayBeLargerThanTheHeap`.
