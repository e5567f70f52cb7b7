# Merges did not see what a pick had brought, once it was collected

**Found by** `MergeTwinsTest`, in seeds 2201 and 2399.

**How it showed.** A pick brought an entity to `main`, which later collected it. A retention on, a pick of an edit to it had a false `entity` conflict, and a link of it was not merged on.

**Cause.** Pruning keeps remains only for branches that may share the entity, and knew of that from the pins of merges. A pick makes no base, so it had no pin.

**Fix.** The catalog notes the time of each branch's last pick, for both ends (`Picked`), and pruning counts it as a merge. The row is written before the commit, with a bound for its stamp, since the node may die right after. A large pick that outlasts the bound writes it again.

**Another way.** A mark on each entity that a pick brings would keep less garbage. But it does nothing for the source, which may collect its own copy first.

**Cost.** A change of the catalog for each pick, from cluster version 2 on. Garbage keeps its remains as it would after a merge.

**A rebase or a restore lost the row,** as a model that tested the code showed for the rebase. The row is kept by branch id, and went with the replaced branch. A rebase now hands it on, and a backup's manifest carries it, which matters after `partner forget restored`.
Handing it on was not enough. Pruning spares a sweep only for branches that were forked before it, and the rebase had moved the fork point past the sweep. So a rebased branch with a pick counts as older than every sweep. That keeps some remains more, of garbage that was created before its last pick.

**Test.** `MergeTwinsTest.pickOfAnEditFindsWhatAnEarlierPickBroughtThoughItWasCollected`, the next, and `PrunedRemainsTest.whatAPickSharedKeepsItsRemains`.
