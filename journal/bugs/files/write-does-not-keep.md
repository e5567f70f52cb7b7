# A write did not keep a store that had been released

**Found by** a model, testing independently.

**How it showed.** A later run added an array to a released store, and the collector took both.

**Cause.** The client kept a store only while it had no metadata.

**Fix.** The node keeps the entity at `PrepareChunks`, if it is not kept at that commit. That also serves older clients.

**Cost.** None.

**What else was considered or tried.** Always sending `keep` writes a prop's record, and would make strong writers of different regions conflict. Deciding in the client alone misses a release after a weak snapshot.

**Test.** `test_a_write_keeps_a_store_that_was_released_since_its_snapshot` in `test_files_beside_others.py`.
