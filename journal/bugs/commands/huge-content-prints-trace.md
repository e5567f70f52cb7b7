# `put --content` of a 3 GiB file printed a stack trace

**Found by** a model, testing independently.

**How it showed.** `OutOfMemoryError`, and no JSON.

**Cause.** The file was read whole before any check.

**Fix.** At most one byte over the limit is read.

**Cost.** None.

**Test.** `FileCommandsTest.contentOverTheLimitIsRefusedWithoutBeingRead`.
