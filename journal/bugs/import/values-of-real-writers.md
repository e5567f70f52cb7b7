# More values of fastparquet, DuckDB, Polars and pandas loaded as others

**Found by** a model that tested the fixes with files from the real writers.

**How it showed.** About 125 small files, one for each type and writer, were compared with what had been written.

| Written | Loaded | Now |
| --- | --- | --- |
| fastparquet, 90 minutes as `timedelta64[ms]` or `[s]` | `PT5.4S`, `PT0.0054S` | Refused |
| fastparquet, 2020-01-01 10:00 as `datetime64[s]` | `1970-01-01T00:26:17.872` | Refused |
| fastparquet, a duration as a category or in an index of several levels | A time of day, or a false complaint about damage | Refused |
| pandas, a table partitioned by a duration | 5400000000 | Refused |
| DuckDB, an infinite date | `+5881580-07-11` | `infinity` |
| Polars, `Int128` | 16 bytes | Refused |

**Cause.** The first two are faults of fastparquet 2025.12.0, which cannot read them back either. The [earlier fix](types-in-writers-metadata.md) was tested on imitations of the writers, which had none of this.

**Fix.** `WriterTypes` has a rule for each. Undoing fastparquet's arithmetic would misread a release that mends it. Its times in seconds are refused only if they have a fraction, so that files which are right still load.

**What no reader can tell.** A period that Polars has read and written again is a plain integer. DuckDB drops the offset of a time of day. A wrong time of fastparquet's passes if every value in the file is a multiple of 1,000,000 s.

**Cost.** Those columns must be converted or ignored.

**Test.** `ParquetTest`, with the fixtures of `write-fixtures-of-others.py`.
