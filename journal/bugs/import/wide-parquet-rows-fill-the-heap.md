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

**Refused.** A group whose first batch takes over half of the heap, by the sizes in the footer. One of 343 MiB failed in 620 MiB and was read in 720 MiB with G1. With import's own collector it failed in 720 MiB and was read in 1,000 MiB. A lower limit would refuse files that load. The library's batches have at least 16,384 rows, and its reader of rows has no setting for that.

**What is left.** Such a group cannot be loaded, and one a little below the limit, or one whose dictionary hides its size, still runs out of memory. Take 1.1's property once the library reads fastparquet's files again.

**Cost.** The library reads ahead within a row group only.

**Test.** `ParquetTest.aFileOrAnIgnoredColumnMayBeLargerThanTheHeap`. `aRowGroupThatCannotFitIsRefusedByName` has the refusal. `soMayARowGroup` is expected to fail.
