# `set_frame` queued behind its own transaction

**Found by** a model, testing independently.

**How it showed.** Threads that each read one entity strongly and wrote a frame with 3.0 had 298 conflicts for 24 commits, and none with 3.5. No release has this bug.

**Cause.** The [comparison with the store](frame-compared-with-the-past.md) was a second strong transaction. It waited until the first one's turn at the entity had lapsed.

**Fix.** A strong transaction that has a snapshot compares at that stamp, which takes no turn.

**What did not work.** Weighed and not built: comparing within the transaction makes it conflict over rows that it only writes.

**Cost.** A cell that it has not read is judged by its snapshot, and not by the present.

**Test.** `test_whole_doubles.py`, `test_nor_does_it_queue_behind_a_transaction_that_has_read`.
