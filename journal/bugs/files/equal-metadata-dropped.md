# A weak write of metadata was dropped if it equalled the snapshot's

**Found by** a model, testing independently.

**How it showed.** A weak transaction set an attribute and a prop to `draft`, after another had set `approved`. It committed the prop alone.

**Cause.** The client sent neither the value, which would conflict with all readers, nor its condition.

**Fix.** It always sends the condition.

**Cost.** One small edit for each document that is written unchanged.

**Test.** `test_metadata_that_equals_the_snapshots_is_still_a_condition` in `test_files_beside_others.py`.
