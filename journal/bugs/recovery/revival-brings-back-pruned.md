# After `revive`, a deleted tag or branch comes back and is read wrongly

**Found by** a model, reading the code of [rival revivals](rival-revivals.md). The simulation then showed it in 4 of 4 seeds, for both a tag and a branch. It has not been run on real processes.

**How it showed.** On six nodes, a member of the catalog went down and was retired. A tag or a fork was deleted, and eight minutes passed. All nodes then stopped, the catalog was revived from the retired node alone, and three others started.
At the tag's stamp, some entities lacked their prop. The fork showed the values of `main` in place of its own. Nothing was refused. Without the deletion, both read right.

**Cause.** A shard guards what it has pruned by a version of the catalog: `Horizon.catalogVersion` for a tag, and `forgottenIn` for an erased layer. A reader with that version or a higher one is taken to know of the deletion.
A revival leaps to a higher version from an older state.

**Earlier releases.** 0.3.1 (b2a09857) gives the same wrong answers, since its versions leap too. If the deletion was made under a first revival that the second missed, 0.3.1 answered `Expired` and `NotFound` in 2 of 2 seeds.
Since 87ab3e29 the later revival prevails, and that case is read wrongly too.

**Fix.** Two rules of [collect, plan, apply](../../design/revival.md#second-design-collect-plan-apply). Every node must answer or be named as lost, so the copies that know of the deletion are found. And each replica reports the newest version by which it has pruned, also from the unapplied end of its log. If that is above the newest catalog found, the command refuses.

**Cost.** A survivor whose shards have heard more than any catalog that is left needs a lost node or a backup, even if nothing was deleted in between. The shard remembers only the version, not what it pruned.

**Test.** `MissedByRevivalTest.aTagThatWasDeletedAndPrunedDoesNotComeBack`, `aBranchThatWasDeletedAndErasedDoesNotComeBack` and `aCatalogThatIsOlderThanAReplicasPruningIsNotRevived`.
