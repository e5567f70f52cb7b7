# A fork's cached frames missed what its parent had done to files

**Found by** a model, testing independently.

**How it showed.** Frames without a type lacked new chunks and had old slots, one of them dangling.

**Cause.** The client moves a cached frame by a diff, and diffs fold chunks into their owner.

**Fix.** A page of a diff says whether it lists everything. If not, the frame is read afresh.

**Cost.** A whole read after the parent has written a file, or while the node runs 0.6.0.

**What else was considered or tried.** The client alone cannot tell, since an upload that nothing links yet leaves no trace in a diff.

**Test.** `test_cached_frames_follow_the_parents_chunks` in `test_files_beside_others.py`.
