# A strong Bolt read handed on an older bookmark

**Found by** a model, testing independently.

**How it showed.** After clocks stepped by 0.3 s, a weak read missed its session's write.

**Cause.** A strong transaction ignored the bookmarks that it was sent, and its snapshot's stamp can lie below a commit on another shard.

**Fix.** [`Bookmarks`](bolt-bookmarks-of-two-branches.md) hands on the greater of the two.

**Cost.** None.

**Test.** `test_bolt_faults.py`, `test_a_strong_read_hands_on_a_bookmark_that_is_ahead_of_its_snapshot`.
