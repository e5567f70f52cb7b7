# A late copy of an empty merge brought later work

**Found by** a model, testing independently.

**How it showed.** A proxy delayed a request for seconds. The client sent it to another node, and was told that there was nothing to merge. The user edited the source, and the first copy then merged that edit.

**Cause.** A merge that commits nothing leaves no receipt in its target.

**Fix.** Its result goes into the catalog, as that of a merge that [conflicts have stopped](stopped-merge-lands-later.md) does. A receipt would have made a commit of every empty merge.

**Cost.** One more change of the catalog for each empty merge, and [a row](late-copy-of-a-stopped-merge.md).

**Test.** `LateMergeRequestTest.mergeThatBroughtNothingDoesNotBringLaterWork`.
