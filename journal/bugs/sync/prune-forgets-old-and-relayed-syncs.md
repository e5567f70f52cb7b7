# `sync --prune` leaves mirrors that were relayed, or last synced over 128 plans ago

**Found by** a model, testing independently.

**How it showed.** After 132 backups a deleted branch's mirror stayed, and the JSON did not name it. The mirror of a mirror was never pruned.

**Cause.** The proof of deletion was a log of the last 128 plans, keyed by this cluster's stamps, which a relayed mirror does not have.

**Fix.** Each direct sync records its goals under its partner, and the record stays while a mirror ends at one of them. Asking only the timelines would need no record, but would prune what a machine lost when it was rolled back with its memory. The JSON has `kept`.

**Cost.** A table in the catalog, from cluster version 2 on.

**That left** the mirrors of [a restored cluster's original](heir-cannot-prune.md).

**Test.** `LastCopiesTest.aMirrorIsPrunedHoweverManyPlansCameAfterItsLastSync`, `LastCopiesTest.theMirrorOfAPrunedMirrorIsPruned`.
