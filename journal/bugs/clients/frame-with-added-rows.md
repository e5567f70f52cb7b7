# Adding rows of doubles to a frame turned its integers into doubles

**Found by** a model, testing independently.

**How it showed.** A stored 5 became 5.0 when its frame was written back after `concat` or `combine_first` with a frame of doubles.

**Cause.** [The note](frame-after-a-join.md) only named the columns of numbers. It was equal in both frames, so pandas kept it, and the result looked like `astype(float)`, which retypes on purpose.

**Fix.** The note has each column's kind and length. `concat` drops notes that differ, and a column that has grown is compared with the store.

**What did not work.** The kind alone is not enough, since `combine_first` keeps the left frame's note.

**Cost.** One read for such frames.

**Test.** `test_whole_doubles.py`, `test_integers_survive_rows_of_doubles_that_are_added`.
