# One double in a column of integers turned them all into doubles

**Found by** a model, testing independently.

**How it showed.** After `where`, which put 2.5 or a gap into one cell, writing the frame back stored 1.0 for the 1 in another.

**Cause.** pandas gives the whole column the dtype `float64`, and the client took that for `astype(float)`.

**Fix.** A column that was read as integers is compared with the store, like one without a note. The note has a checksum of each column, and a cast retypes only if the frame has no new column, and no double that differs from what was read.

A tester then showed that such a cast also rounds integers beyond 2^53, which were stored so. That is now refused, since the double could as well hide a small change.

**What did not work.** Weighed and not built. Looking for a fraction or a gap in the column misses `where` followed by `fillna`. Judging each column alone misses `apply(axis=1)`, which casts the integers beside a column of doubles. Refusing would stop programs that work today.

**Cost.** A checksum for each column of numbers that is read, and one read before such a frame is written. `astype(float)` no longer retypes equal values if rows were chosen or doubles changed too; dtype `object` does.

**Test.** The last three of `test_whole_doubles.py`.
