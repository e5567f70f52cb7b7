# A very late copy of a stopped merge committed

**Found by** a model, testing independently.

**How it showed.** A proxy held a request for 690 s. The client had been told of a conflict by another node, and the user had put the target's value back. The copy then merged.

**Cause.** Only requests that commit [leave their id for good](late-copy-of-a-reset.md). The [verdict on the others](stopped-merge-lands-later.md) left the catalog after ten minutes.

**Fix.** After ten minutes the row becomes a short refusal, and the newest 10,000 of those stay.

**Ways not taken.** Writing the id into the target would be a commit, which a stopped merge promises not to make. A ticket in the request would close the gap wholly, but helps no existing client.

**Cost.** Up to 10,000 small rows on every node. A copy that is overtaken by that many stopped, empty or large merges, and is over ten minutes late, is still tried anew.

**Test.** `LateMergeRequestTest.mergeThatAConflictStoppedDoesNotCommitMuchLater`.
