# `--keep` erases a good backup's chunks while its index is away

**Found by** a model, testing independently.

**How it showed.** The index of a full backup from three days before was moved away during one hourly backup. When it was put back, its chain did not restore.

**Cause.** Chunks without an index were taken for what a failed command had left. Absence was the proof again.

**Fix.** A backup stores `chains/ID/unlisted` before its first chunk, and removes that once its index is stored. Only chunks with this mark go after two days. Others without an index wait for the whole `--keep`, and for as long as any listed backup lacks its base.

**Cost.** Two more requests for each backup. What a command of release 0.4.0 has left stays longer.

**Test.** `RepositoryFaultsTest.aBackupKeepsItsChunksWhileItsIndexIsAway`.
