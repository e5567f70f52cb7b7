# A merge that was refused for a conflict landed later

**Found by** a model, testing independently, on b2a09857.

**How it showed.** The node that served a merge froze for 8 s. The client sent the request to another node, and got a conflict. The conflicting edit was then taken back.
When the first node woke, it made the merge, which nobody wanted any more, and overwrote an acknowledged value.

**Cause.** A conflict left no trace under the request's id. The first copy had lost its patience in the freeze, became a large merge, and compared afresh.

**Fix.** A merge's trial row names its request. A copy that begins first revokes the trials of earlier copies, as a merge does with a silent one in the opposite direction. A revoked trial can neither commit nor become a job.

**Cost.** A request that is sent again while its first copy is open makes two more changes to the catalog, and one commit on the target.

**Weighed and dropped.** Storing each conflict as the request's ending would keep its list in every node's catalog for ten minutes. Asking again whether the caller has left fails where the network hides that.
A copy that freezes before it has written its trial is still stopped only by that question.

**Test.** `TrueReportsTest.aMergeThatWasRefusedForAConflictDoesNotLandWhenItsFirstNodeWakes`.
