# Equal bytes conflicted if they were stored in different ways

**Found by** a model, testing independently.

**How it showed.** One side wrote 2.5 MB as a file, and the other the same by `set_content`. The merge had a conflict, and `diff` a change.

**Cause.** A file's hash is that of its index, and plain content has that of its bytes.

**Fix.** Where the sizes are equal, merges and diffs compute the hash that the plain content would have as a file. A merge ignores the props and the slot that `set_content` leaves behind.

**Cost.** Reading at most 16 MiB in that case. Digests still tell the two apart.

**Test.** `test_equal_bytes_are_equal_however_they_are_stored` in `test_files_beside_others.py`.
