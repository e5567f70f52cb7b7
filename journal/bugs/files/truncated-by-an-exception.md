# An exception under a text wrapper committed a truncated file

**Found by** a model, testing independently.

**How it showed.** `with io.TextIOWrapper(branch.open(id, "wb"))` raised halfway, and the part replaced the good file.

**Cause.** The wrapper closes its file after an error too, and `close` commits.

**Fix.** `close` commits nothing while an exception is in flight that was not when the file was opened, and logs that. A wrapper that is merely collected closes its file too, which the search for other ways found. It announces that through `_dealloc_warn`, and that `close` is ignored.

**Cost.** A program that closes a file inside an `except` block, and means it, must close it after the block.

**What else was considered or tried.** Raising from `close` would replace the exception that the program expects. Comparing with the exception at the last write fails, since the wrapper flushes as it closes.

**Test.** `test_a_write_that_an_exception_interrupts_commits_nothing` in `test_files_beside_others.py`.
