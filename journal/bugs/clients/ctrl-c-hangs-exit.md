# Ctrl-C in `commit_async` hung the exit

**Found by** a model, testing independently.

**How it showed.** About one script in ten that was interrupted in a loop of `commit_async` waited for ever in `Pipeline.close`.

**Cause.** The commit was counted before the `try` that would uncount it. Also, `threading.Condition` enters and leaves `with` through Python code, where an interrupt leaves its lock held.

**Fix.** The caller hands every commit to the collecting thread in a `finally`, however far it has come, and only that thread ends it. The conditions of the pipeline and of its futures call their lock directly. After that, 1 script in 221 still ran on, with no traceback: its interrupt had fallen into a `__del__`, where Python drops it. Now only a transaction that was left open, or a commit that failed, has a finalizer.

**Cost.** None measured.

**Test.** `test_interrupts.py`, the case of `commit_async`.
