# Once a failed backup has filled the repository, all later ones fail

**Found by** a model, testing independently.

**How it showed.** A scratch branch made one backup run out of room. Days after its deletion, `backup --keep` still failed for lack of space.

**Cause.** Leftovers were removed only after a backup had succeeded.

**Fix.** Those that are [marked as never listed](keep-erases-chunks-without-an-index.md) go before the backup.

**Cost.** Two more listings. The room comes back only after two days, since until then the backup may be running or resumed.

**Test.** `RepositoryTest.whatAFailedBackupHasLeftGoesEvenIfTheNextOneFailsToo`.
