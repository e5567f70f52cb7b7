# A take-over left its own earlier backups in dispute

**Found by** a model, testing [the fix for drills](drill-backs-up-first.md), which had caused it.

**How it showed.** After a move, the old cluster tried one more backup, and the new one took over. A restore by time of the new cluster's earlier backups stayed refused for good.

**Cause.** Only the marks up to the wanted backup were looked at.

**Fix.** A backup is undisputed if the last take-over came after it, from its own cluster or an heir of that. The first later take-over would not do: one that a drill made by mistake would clear the drill's earlier backups for good.

**Cost.** Restoring such a backup reads two more chunks, to learn whose they are.

**Test.** `RepositoryFaultsTest.aTakeOverEndsTheDisputeForItsClustersEarlierBackups`.
