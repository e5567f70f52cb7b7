# A query's frame lost NaNs and integers when written back

**Found by** a model, testing independently.

**How it showed.** 0.5, 7 and NaN became 0.5, 7.0 and no prop.

**Cause.** `Result.frame` had its own choice of dtypes, and left most to pandas.

**Fix.** It uses the conversion of all other frames. That notes integers by id, and a result has no index yet, so they are noted under each column of texts or entities. If that is ambiguous, the column holds objects.

**What did not work.** Objects for every mix lose nothing, but `coalesce(r.flow, 0)` makes such a mix, and much of pandas refuses objects.

**Cost.** A column with a NaN is `Float64`. The note has [the gap](frame-after-a-join.md) that it has elsewhere, and does not cover ids that the program computes.

**Test.** `test_queries.py`, `test_a_frame_that_is_written_back_changes_nothing`.
