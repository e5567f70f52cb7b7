# A backup that races `--full` makes later ones go on from the old chain

**Found by** a model, testing independently.

**How it showed.** `verify` found damage, and the timer's backup began just after the `--full` that was to mend it. All later backups went on from the damaged chain.

**Cause.** A backup went on from the highest stamp.

**Fix.** It goes on in the chain of the newest full backup.

**Cost.** Until then the racing backup is still the last, and its restore fails on the damage.

**Test.** `RepositoryFaultsTest.backupsGoOnFromTheNewestFullOne`.
