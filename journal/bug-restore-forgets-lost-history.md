# A restore forgets which copies hold a lost history

**Still open. No fix has been tried, and it has no test. Found by** a model, testing independently on real processes.

**How it showed.** A restored partner merged the mirror into a rescue fork, which lost the rescued commits; the original refused that merge. A restored home merged the rescue without those commits.

**Cause, by reading.** A backup has neither the rows of `LostCopies` nor the source's pauses. A restored copy is hidden, so the ranges in later runs do not mark it again.

**What to try.** The manifest could list each copy's lost stamps, for the restore to record.
