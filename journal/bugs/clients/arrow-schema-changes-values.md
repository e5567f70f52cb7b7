# A cast to the user's Arrow schema changed values

**Found by** a model, testing independently.

**How it showed.** 1e300 as `float32` was infinity, and 5 as `bool` was true. 2^53+1 was refused alone, but rounded beside a float, and bytes beside a text came as Base64. The same tester found that polars refused a result with two columns `branch`, and that a scan's labels took 10 s for 40,000 props.

**Cause.** Arrow's safe cast checks few of these, and a mixed batch was first spelt as text and then parsed. Labels were looked up in a list.

**Fix.** Each kind of value is cast by itself, and numbers are cast back and compared. Doubles may still round to a shorter float, since nobody asks for `float32` otherwise, but not to zero or infinity. The second `branch` is `branch_1`, as in Parquet, and labels are looked up in a set.

**Cost.** A second cast for numbers whose type changes.

**Test.** `test_a_schema_keeps_each_value_or_refuses` and `test_a_query_may_have_a_column_branch`. The labels' time was checked only by measuring it.
