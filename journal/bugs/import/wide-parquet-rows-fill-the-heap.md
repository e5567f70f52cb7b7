# A Parquet table with a geometry for each reach ran `import` out of memory

**Found by** a model that tested the code.

**How it showed.** 40,000 rows of 12 KB failed in 512 MiB, even with that column ignored.

**Cause.** All columns were read. Hardwood sizes a batch by rows, counts 16 bytes for a binary value, and fills a batch across row groups.

**Fix.** Ignored columns are not read, and a file of over 32 MiB gets a reader for each row group.

**Tried and dropped.**

| Option | Result with one row group of 480 MB |
| --- | --- |
| Readers for stretches of a group, with `skip` and `head` | The first stretch is read, and one near the end fails in 400 MiB |
| Hardwood 1.1.0 | Still out of memory in 512 MiB |
| 1.1.0 with its internal property for the batch size at 256 | 157 MiB live, and 2 µs more for each narrow row in one run. But that release refuses both files of fastparquet's that were tried, over 8 bytes left after a page's values. The project's tests passed, since all their fixtures are pyarrow's |

**What is left.** One row group of a wanted column that is larger than the heap. Take 1.1's property once the library reads fastparquet's files again.

**Cost.** The library reads ahead within a row group only.

**Test.** `ParquetTest.aFileOrAnIgnoredColumnMayBeLargerThanTheHeap`. `soMayARowGroup` is expected to fail.
