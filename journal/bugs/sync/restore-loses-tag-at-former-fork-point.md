# A restore loses a rebased branch's tag at its former fork point

**Found by** a model, testing independently.

**How it showed.** Fork, tag the fork point, rebase, back up and restore. The restore exited with 0, and the tag was gone.

**Cause.** The tag belongs to the replaced branch, but its snapshot lies in the parent's layer. So the backup had the snapshot and no layer of the replaced branch, and the restore had no row to put the pin on.

**Fix.** The restore makes an empty, deleted fork for it. That mends existing backups too, which sending an empty run would not have. A restore that does leave out a tag now exits with 1.

**Cost.** One catalog row for each such tag.

**Test.** `RestoredRelativesTest.aTagAtTheFormerForkPointOfARebasedBranchComesBack`.
