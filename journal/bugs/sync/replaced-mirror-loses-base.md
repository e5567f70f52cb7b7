# A mirror that a restored cluster replaced lost its merge bases

**Found by** `MergeTwinsTest.withAPartner`, seed 19, which failed CI. A dry run went through, and the merge itself was refused: its base was no longer stored.

**Cause.** The first sync from a restored cluster deletes the original's mirror and gives its name to a new copy. `PinSweep` took the old copy for a branch that had
ended, and let go of its merged snapshots once no two local branches could meet at them. But the branch goes on in the new mirror, and so do its other takers.
The janitor's sweep happened to fall between the dry run and the merge; at any other moment the test would have excused the refusal.

**Fix.** A deleted copy has not ended while a live mirror continues its last segment. Its pins last until their targets merge a later snapshot of either.

**Cost.** The old copy stays stored until then.

**Test.** `MergeBaseKeepingTest.mirrorThatARestoredClusterTookOverKeepsItsBases`.
