# A replica that missed a small load never caught up, and `status` was healthy

**Found by** a model, testing independently on real processes of 0.6.0.

**How it showed.** A node was down for a load of 300 rows into a shard that held 620 MiB of another fork. Its disk had no room for a second copy of the shard, so it fetched and dropped a snapshot every 20 s for good. `status` exited with 0.

**Cause.** Runs could be fetched only before the seal, which erases their marks. After it the only way on was a snapshot. The stuck replica still acknowledged entries and knew its leader, so it counted as caught up.

**Fix.** A replica that has passed the seal has all runs, and needs no marks to say so. It serves the rows of the load's stamp for as long as no rewrite has touched the layer, which the shard's state records (`ShardLoad.intact`). If the load was undone, it says that no rows are needed.
A stuck replica tries that before each snapshot, and follows nobody meanwhile, so `status` lists it as behind.

**Not taken.** Taking whatever rows the other replica has left would converge, since the log prunes the same ones later. But until then the replica would serve a snapshot with holes.

**What failed.** The first test passed without the fix. A simulated disk does not fill as it is written, so a snapshot of any size fits if the margin of 1 MiB does.

**Cost.** A snapshot is still needed if the others have pruned or erased the layer since, or split the shard within the missing rows, and for loads that committed before the upgrade was finished.

**Test.** `MissedLoadTest`. The cases for room and for `status` each fail with their part of the fix taken out. The case after pruning is marked as a known issue.
