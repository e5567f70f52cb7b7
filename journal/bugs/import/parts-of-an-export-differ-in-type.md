# The files of an export in parts had different schemas

**Found by** a model, testing independently.

**How it showed.** Ten of 3,000 reaches had the flow 0.4 and the rest the integer 0. DuckDB took the first file's `int64` for all, and summed them to 0. pandas left out a rare prop. Separately, props beyond the 1,000th got no column and no note.

**Cause.** Each of the 64 files of a part chose its columns from its own rows.

| Option | Verdict |
| --- | --- |
| One schema for each part | Parts would still differ |
| A schema from a sample that all parts read | The ten values would land in `~props`, and the sum be 0 again |
| Parts wait for each other's surveys | They may run one after the other, or in separate folders |
| **Each part needs the survey of all ranges, and reuses those in its folder** | Chosen |

**Fix.** `ExportSurvey` counts the kinds of values in each range of hashes, and saves the counts beside the marks. Each part begins at its own range. Counts add up in any order; the cap on names drops the last in the alphabet, since dropping the latest would depend on the order. A small or full table now gets up to 4,096 columns, and the export says when props get none.

**Cost.** The snapshot is read about twice with a shared folder, and once more for each part with local ones. A whole export saves a pass over its scratch file.

**Test.** `test_all_parts_of_an_export_share_a_schema`.
