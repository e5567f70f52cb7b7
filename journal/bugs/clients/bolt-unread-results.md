# A Bolt transaction failed at its 101st result of over 1,000 rows

**Found by** a model, testing independently.

**Cause.** A driver fetches 1,000 rows at first, so a longer result stays open until it is read, and `Dialogue` allowed 100 of those. `Promise.all` in JavaScript gets there easily.

**Fix.** The count is gone. A result pays the heap budget for its rows as before, and 8 KiB for itself. The documented limit of 100 queries that are still running remains, and takes results of over a page each.

**Test.** `test_a_transaction_leaves_many_long_results_unread`.
