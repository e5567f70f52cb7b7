# What a client had kept showed lost commits after a revival

**Found by** a model, testing independently.

**How it showed.** After `revive` from a lagging node that never restarted, a running Java client listed a lost link of `main` and omitted a real one, for good. A Python client's frames of new forks had lost values and entities.

**Cause.** Both clients keep what they read, and ask only for the changes since its stamp. A node distrusted stamps from before its own start, but not those whose commits a revival had given up.

**Fix.** The catalog counts revivals. The count is part of the origin of a list of links, and of the key under which Python keeps a frame, so nothing is carried across one.

**Cost.** After a revival every kept list and frame is read anew. `Inheritance` has a further field, and a Python client from before this fix must still be restarted.

**Weighed and dropped.** Distrusting stamps from before the time of the revival. One answer from a node that had not yet heard of it would give the lost rows a later stamp, for good.

**Test.** `HeldLinksTest.nothingThatAClientKeptFromBeforeARevivalIsUsed`, `test_rows_from_before_a_revival_are_not_used`.
