# A damaged index lets another cluster take a repository over

**Found by** a model, testing independently.

**How it showed.** The newest full backup's index was truncated. A newly founded cluster then backed up there, and its `--keep` removed the sound backups.

**Cause.** The owner was read from the readable indexes of the last chain. With none, nothing was checked.

**Fix.** Every chunk names its cluster too. The owner now comes from the last chain's indexes, else its chunks, else any older backup, and a chunk that cannot be fetched fails the command. `--keep` also checks the owner of each chain that it removes. Refusing whenever the last index is unreadable would be simpler, but would stop the owner's backups just when it needs one.

**Cost.** A backup of which no object is sound is never removed by `--keep`.

**Test.** `RepositoryFaultsTest.aDamagedIndexAdmitsTheOwnerAndNoOtherCluster`.
