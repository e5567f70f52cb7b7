# A merge that conflicts had stopped landed later

**Found by** a model, testing independently.

**How it showed.** The node that served a small merge froze for 8 s. The client asked another node and was told of a conflict. The conflict went away, the node woke, and the merge committed.

**Cause.** Only a commit or a job left a verdict under the request's id. The first copy had run out of patience, so it went on as a large merge, against the newest target.

**Fix.** A small merge that conflicts stop records that in the catalog before it answers, as a large one does. No job is begun for such a request, and a small merge looks for the row before it commits.
If another copy has become a job meanwhile, that one answers.

**Cost.** One catalog update and, for ten minutes, one row for each stopped merge. The row holds 100 conflicts at most, so a repeated request may list fewer than the first answer did.

**Left.** A small merge looks in the catalog as of its last refresh. To get past that, a copy must read a conflict-free target and commit while the other reads a conflict, within its 5 s of patience.

**Tried and undone.** 81e3846c had each copy revoke the trial rows of earlier ones, which stores no verdict. A model that tested it showed that the merge still landed if its source was a mirror,
since merges of one mirror share their trial, or if the first copy had no trial yet. It also let a waiting request remove the pin of a running merge.

**Test.** `MergeVerdictTest.lateCopyOfARequest…`, and `TrueReportsTest.aMergeThatWasRefusedForAConflictDoesNotLandWhenItsFirstNodeWakes`.
