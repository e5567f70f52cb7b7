# A store without `CURRENT` was made anew and purged

Found by a model, testing independently. With one replica, the second start after that file went missing deleted every table. A manifest cut short had the newer tables deleted, and a missing one halted the node where it should refill.

**Cause.** RocksDB was allowed to create a database at every opening, and deletes whatever its manifest leaves out.

**Fix.** It may create one only in a folder without tables. `Manifest` checks the list before RocksDB sees it, against the length noted at the last flush, and a fault there is damage. A store without a log, or a log without a store, is damage too.

**Cost.** One small unsynced file for each flush.

**Test.** `ManifestTest`, `DataFolderTest.halfOfTheDataIsDamage`.
