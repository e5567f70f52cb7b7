# A fork's cached frames missed what its parent had done to files

**Found by** a model, testing independently.

**How it showed.** Frames without a type lacked new chunks and had old slots, one of them dangling.

**Cause.** The client moves a cached frame by a diff, and diffs fold chunks into their owner.

**Fix.** A page of a diff says whether it has left out or summed up anything for files. If so, the frame is read afresh.

**Cost.** A whole read after the parent has written a file. A node of 0.6.0 does not say it.

**What else was considered or tried.** The client alone cannot tell, since an upload that nothing links yet leaves no trace in a diff. A first flag said the opposite, so that older nodes were safe too. But then a diff no longer equalled the changes that the log has of a commit, which a test requires.

**Test.** `test_cached_frames_follow_the_parents_chunks` in `test_files_beside_others.py`.
