# A Parquet file of 20 rows and 3,653 columns ran out of memory

**Found by** a model, testing independently.

**Cause.** The library makes room for 16,384 rows in every column, however few there are, and its row reader has no setting for that. Our estimate counted only the rows that exist. Cutting groups into smaller ones does not help.

**Fix.** A wide file is read by Apache's library, about 250,000 cells at a time. Those are written as small files of 64 columns each, which the usual reader converts, so there is still one conversion of values. Asking the library for some columns would have been simpler, but it takes a name with a dot for a path.

**Cost.** Such files are decoded twice. In a heap of 512 MiB that begins at 342 columns, and in any heap at 1,025. One page of every column is still held at once.

**Test.** `ExportedParquetTest.soDoWideOnes` checks the values. `ParquetTest.aFileWithManyColumnsTakesLittleHeap` reads an export of 1,000 props in 256 MiB.
