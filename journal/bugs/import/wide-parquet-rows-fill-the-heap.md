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

**The second fix.** For a while a group was refused if its first batch took over half of the heap, and one a little below that still ran out of memory: 343 MiB failed in 720 MiB. Hardwood's batches have at least 16,384 rows.
Now a group whose batch would take over a twelfth of the heap is read by Apache's library, and handed to Hardwood as files of 4 MB in memory, so its values are converted by the same code. A dictionary hides a column's size, so each column of bytes is measured first. Release 0.6.0 measured only its first 64 values, and ran out of memory if the large ones came later. Now all are read, 256 at a time, and the stretch of 16,384 rows with the longest counts.
Apache's own reader of files holds a whole group, and fails on empty groups and on the type `GEOMETRY`. So `SmallerGroups` feeds it single pages.

**What is left.** One page must fit.

**Cost.** The library reads ahead within a row group only. Columns of bytes are decoded once more, and so is a group that is cut up.

**Test.** `ParquetTest.aFileOrAnIgnoredColumnMayBeLargerThanTheHeap`, `soMayARowGroup`, `soMayOneWhoseDictionaryHidesItsSize`, `alsoIfItsFirstValuesAreSmall` and `aGroupThatIsCutUpKeepsItsValues`.
