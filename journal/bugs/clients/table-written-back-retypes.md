# One branch's rows of a table, written back, changed a number's type

**Found by** a model, testing independently.

**How it showed.** With 3 on `main` and 3.0 on a fork, writing the fork's rows back stored 3.

**Cause.** A column of doubles notes which values were integers, by id, and in a table an id has a row for each branch.

**Fix.** The note holds pairs of id and value. If one pair is an integer in one branch and a double in another, the column holds objects.

**Cost.** None.

**Test.** `test_a_branchs_rows_of_a_table_are_written_back_unchanged`.
