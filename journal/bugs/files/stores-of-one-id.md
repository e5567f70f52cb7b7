# Threads with a store object each failed their transaction

**Found by** a model, testing independently.

**How it showed.** Six threads that each called `tx.store(id)` got `ConditionFailed` in 53 of 60 transactions, with no other writer.

**Cause.** Each object had its own lock and its own idea of the metadata. Two expected no root group, and the second was judged after the first's edit.

**Fix.** A transaction has one `TransactionKeys` for each id.

**Cost.** None.

**Test.** `test_two_stores_of_one_id_share_what_they_know` in `test_files_beside_others.py`.
