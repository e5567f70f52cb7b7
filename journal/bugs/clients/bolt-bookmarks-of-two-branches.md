# A Bolt query on one branch erased another's bookmark

**Found by** a model, testing independently.

**How it showed.** After a write on `a` and any query on `b`, a weak read of `a` missed the write in over a quarter of the tries.

**Cause.** A driver replaces all bookmarks that it sent by the one that it gets, and that named only its own branch.

**Fix.** A bookmark lists the newest stamp of every branch. Past 256 branches it drops those over a minute old, which only a snapshot that is marked as stale can lack.

**What did not work.** One stamp for all branches needs no new form. But in a partition a branch could then not be read after another that is a little fresher.

**Cost.** Some 50 bytes for each branch. Nodes of 0.4.0 cannot read the list, so it waits for cluster version 2.

**Test.** `test_bolt_faults.py`, `test_a_bookmark_hands_on_those_of_other_branches`.
