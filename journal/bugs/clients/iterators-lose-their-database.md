# `history` and `diff` lost their database

**Found by** a model, testing independently.

**How it showed.** `connect().branch(x).history(id)` raised "the database was closed".

**Cause.** A database closes when nothing refers to it, and these iterators did not.

**Fix.** They refer to their branch.

**Cost.** None.

**Test.** `test_history_and_diff_keep_their_database_open`.
