# Ctrl-C dropped a transaction's edits, and the rest committed

**Found by** a model, testing independently.

**How it showed.** An interrupt in the first microseconds of a read or a commit left an open transaction without its earlier edits. A later `commit()` returned a stamp.

**Cause.** The buffer was emptied before the `try` that fails the transaction was entered.

**Fix.** `Conversation` owns the buffer and the stamp, and changes them only inside `_whole`. That sets a flag first and clears it last, so a call that did not reach its end fails the transaction, wherever the interrupt came.

**Cost.** None measured.

**Tried, or weighed and dropped.** Emptying the buffer after the exchange sends the edits twice if the interrupt comes just before that. The test's first form gave each round a new prop, so each read had more points than the last, and it never ended.

**Test.** `test_interrupts.py` raises the interrupt at each function entry and each return from C of a read, a commit and `commit_async`, one after another.
