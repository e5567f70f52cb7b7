# A restore forgets which copies hold a lost history

**Still open. No fix has been tried, for lack of time. Found by** a model, testing independently on real processes.

**How it showed.** A restored partner merged the mirror into a rescue fork, which lost the rescued commits; the original refused that merge. A restored home merged the rescue without those commits.

**Cause, by reading.** A backup has neither the rows of `LostCopies` nor the source's pauses. A restored copy is hidden, so the ranges in later runs do not mark it again.

**What to try.** The manifest could list each copy's lost stamps, for the restore to record.

By reading `LostCopies.historyOf`, a copy of another cluster's branch is lost by the `given-up` rows under its origin and source cluster, so a restored partner needs those rows. A copy of the cluster's own branch is lost by `SentLog` and `Pauses` instead. A restored source also needs an answer for copies that arrive after the restore, under an origin that the backup may not know.

**Tests.** `RestoredRescueTest` has a test for each half that is expected to fail. In both, the merge succeeds and its result lacks the lost entity. The same steps pass without the restore.
