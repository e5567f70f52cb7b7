# `db.table` refused a prop that its own snapshot had

**Found by** a model, reading the code.

**How it showed.** A table asked for a prop that only other entities had, and raised `InvalidArgument` if a commit removed the prop during the call.

**Cause.** The [search for the prop](frame-of-absent-prop.md) read only a weak snapshot. That may be newer than the table's, or trail it by seconds and lack a prop that another client has just written.

**Fix.** Before it refuses, it also searches at the stamp of the table's rows, as a frame searches its transaction.

**Cost.** A misspelt name takes two scans to refuse.

**Test.** `test_a_prop_counts_if_the_tables_own_snapshot_has_it`.
