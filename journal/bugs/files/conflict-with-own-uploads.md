# A transaction that scanned and wrote a large array conflicted with itself for ever

**Found by** a model, testing independently.

**How it showed.** `entities_frame` or a query, and then `to_zarr` of over 8 MiB, raised `Conflict` with no other writer. `run` uploaded everything again up to 1,000 times.

**Cause.** Uploads are commits of their own, and a scan's ranges cover the chunks.

**Fix.** A write to a chunk conflicts with no user's read. The slot that gives it meaning is a record of its owner, and still does. Merges, the collector and the reads that edits depend on count chunks as before.

**Cost.** A strong scan of `~chunk` itself is not serializable with uploads. A shard whose leader runs 0.6.0 still conflicts.

**What else was considered or tried.** The commit's `Validation.matters` was the place first suggested. A snapshot that moves forward asks the same question by another way, so the rule is in `Watches.counts`, which both use.

**Test.** `WholeFilesTest.aScanConflictsWithAWriteButNotWithItsOwnUploads`.
