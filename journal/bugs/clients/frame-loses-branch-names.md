# The frame of a query on many branches could lose their names

**Found by** a model, testing independently.

**How it showed.** With `RETURN r.branch AS branch`, the frame had that column, and not the one that says which branch a row is from. No release has this bug.

**Cause.** The [shared conversion](query-frame-written-back.md) keeps columns by their labels.

**Fix.** The first column is added afterwards if its label comes again.

**Cost.** None.

**Test.** `test_a_frame_of_many_branches_keeps_their_names_beside_a_column_named_branch`.
