# After `revive`, a deleted tag or branch comes back and is read wrongly

**Found by** a model, reading the code of [rival revivals](rival-revivals.md). The simulation then showed it in 4 of 4 seeds, for both a tag and a branch. It has not been run on real processes.

**How it showed.** On six nodes, a member of the catalog went down and was retired. A tag or a fork was deleted, and eight minutes passed. All nodes then stopped, the catalog was revived from the retired node alone, and three others started.
At the tag's stamp, some entities lacked their prop. The fork showed the values of `main` in place of its own. Nothing was refused. Without the deletion, both read right.

**Cause.** A shard guards what it has pruned by a version of the catalog: `Horizon.catalogVersion` for a tag, and `forgottenIn` for an erased layer. A reader with that version or a higher one is taken to know of the deletion.
A revival leaps to a higher version from an older state.

**Earlier releases.** 0.3.1 (b2a09857) gives the same wrong answers, since its versions leap too. If the deletion was made under a first revival that the second missed, 0.3.1 answered `Expired` and `NotFound` in 2 of 2 seeds.
Since 87ab3e29 the later revival prevails, and that case is read wrongly too.

**Not fixed,** and no fix has been tried. A shard that is confirmed could tell the catalog how far it has pruned, but it does not remember which tags and layers that took.

**Test.** `MissedByRevivalTest.aTagThatComesBackAfterItWasPrunedIsReadRightOrRefused` and `aBranchThatComesBackAfterItWasErasedIsReadRightOrRefused`, both expected to fail.
