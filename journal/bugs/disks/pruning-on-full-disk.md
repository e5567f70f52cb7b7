# Deleted entities never left a full disk

Found by a model, testing independently. The deletion was taken, and twelve retentions later nothing was free.

**Cause.** Pruning puts a trace in place of a branch's last deletion, and any rewrite with puts counted as new data.

**Fix.** A rewrite that frees space is never refused.

**Cost.** None.

**Test.** `FullDiskTest.entitiesThatAreDeletedOnAFullDiskLeaveIt`.
