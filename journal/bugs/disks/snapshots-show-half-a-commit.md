# Snapshots of different moments show part of a commit

**Still open. Found by** a model, reading the code.

**How it shows.** Two nodes are copied, one before and one after a commit on both. When they are put back, `main` has some of its entities.

**Cause.** Each folder is sound by itself.

**No fix has been attempted.** A shard that lacks the mark of a sync could quarantine its branches.

**Test.** `UnseenRollbacksTest.snapshotsOfDifferentMomentsShowNoPartOfACommit`, marked as expected to fail.
