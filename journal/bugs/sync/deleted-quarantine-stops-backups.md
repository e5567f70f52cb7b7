# A deleted branch in quarantine makes every backup fail

**Found by** a model, testing independently.

**How it showed.** After a revival the operator forked a branch at its kept stamp and deleted it. Backups then failed with advice to accept a branch that was gone.

**Cause.** A backup takes along a deleted parent's snapshots that partners or merges may need, also those above its kept stamp, which nobody may read.

**Fix.** Those are left out.

**Cost.** A merge that needs one is refused in the restored cluster.

**Test.** `RestoredRelativesTest.aDeletedBranchInQuarantineDoesNotStopBackups`.
