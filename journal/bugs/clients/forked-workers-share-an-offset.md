# Forked workers read garbled pages of a large result

**Found by** a model, testing independently.

**How it showed.** Four workers of a `fork` pool read a fetched scan of 180 MB, and got `DecodeError`. A whole page of another branch could have come the same way.

**Cause.** Pages past 128 MiB wait in a file, which was read by `seek` and `read`. Forked processes share its offset, and the lock held only within one.

**Fix.** `os.pread`, and a flush after each page. The lock is gone.

**Cost.** None.

**Test.** `test_spool.py`, which failed before the fix.
