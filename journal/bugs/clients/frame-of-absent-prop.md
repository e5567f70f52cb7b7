# A frame refused a prop that only other rows had

**Found by** a model, testing independently.

**How it showed.** `entities_frame(ids=["b"], props=["flood"])` raised `InvalidArgument` on a night when only other reaches flooded. Release 0.2.0 gave an empty column.

**Cause.** The fix for misspelt props looked only at the rows that were asked for.

**Fix.** Before it refuses, the client searches the branch for the prop, in a weak transaction of its own, and remembers the names that it has found.

**Cost.** A misspelt name takes a scan of the branch to refuse. A program that asks for a prop which nothing has yet still needs `missing_ok=True`: that is the same call as a misspelling.

**Test.** `test_a_prop_that_only_other_rows_have_is_an_empty_column`.
