# `sync --prune` deletes a mirror that has commits which a revival lost

**Found by** a model, testing independently.

**How it showed.** A synced commit was lost in a revival, and the operator deleted the quarantined branch. The next prune deleted the commit's only copy.

**Cause.** The catalog had survived with its record of the sync, and that record was taken as proof that the source once had all that the mirror has.

**Fix.** The mirror also stays if `LostCommits` covers its stamp, or if it was relayed and its own cluster is heard to have lost that snapshot. The JSON names such mirrors under `kept`.

**Cost.** They have to be deleted on the partner by hand.

**Test.** `LastCopiesTest.aMirrorWithCommitsThatARevivalLostIsNotPruned`.
