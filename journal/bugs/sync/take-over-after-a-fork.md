# A take-over fails for good if a fork was synced first

**Found by** a model, testing independently.

**How it showed.** A restored cluster synced a fork, and then every `sync --take-over` of `main` failed with "the mirrors keep changing".

**Cause.** The fork's sync founded a hidden copy of `main` with the limit that spares a mirror which is ahead. The take-over extended that copy, and the old limit kept it from taking the name.

**Fix.** A named run's limits replace the copy's.

**Cost.** None.

**Test.** `LastCopiesTest.aTakeOverWorksAfterAForkWasSyncedWithoutOne`.
