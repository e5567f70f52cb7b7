# `file get` to standard output appended its report

**Found by** a model, testing independently.

**How it showed.** A pipe got the file and 36 more bytes.

**Cause.** The report went to the same stream.

**Fix.** If the path is standard output, only the bytes are written, and through the descriptor, so that `>>` appends.

**Cost.** None.

**Test.** `test_file_get_keeps_the_mode_and_writes_only_the_bytes` in `test_files_beside_others.py`.
