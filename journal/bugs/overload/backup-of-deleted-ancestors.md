# A backup of forks whose ancestors are deleted ended nodes

**Found by** a model, testing the catalog's new limit independently, before its release.

**How it showed.** Each night 3,000 forks went on from last night's, which were then deleted. After eight nights one `backup` ended two of three nodes of 192 MiB. Release 0.6.0 refused that backup for want of rows, and lived.

**Cause.** The reserve for backups and `PlanWeight` both counted names. But a backup has a run and pins for every ancestor, deleted or not, so a plan for 24,000 branches was drawn as one for 3,000.

**Fix.** `NeededAncestors` is part of each edition's `CatalogRoom`, and counts the branches without a name from which a listed one descends. Each has a name's reserve, so the fork that would make a backup too large is refused. `PlanWeight` walks the ancestors and the holders of tags too, so a catalog from before the limit gets a refusal. An ancestor that the earlier backup or the partner has already weighs a fifth, or nightly syncs that worked would have been refused.

A reserve for every deleted row would have been simpler, but scenarios that are forked and deleted every night would fill the catalog ten times as fast. A walk at each update would make every fork cost as much as the catalog is large. So each branch counts its needed forks, and a change goes up the line only while it flips a branch.

**Cost.** Such lines of forks stop at about 8,000 branches in all on 192 MiB, where 24,000 were accepted. Each change to a branch's row is parsed once more, and each branch has one more entry in a map. Neither was measured.

**Not covered.** A rebase is not refused for the ancestor or holder of tags that it leaves behind, and those that are kept only as merge bases are not weighed.

**A wrong guess.** The new simulated tests first failed for memory outside the budget. That was not the plan but the janitor, which tells shards of 500 deletions at once: a constant 4 MiB, and a quarter of the tests' heap. The tests now delete more slowly.

**Test.** `FullCatalogTest.whatUsersCanStoreIsBackedUpAgainAndAgainAndRestoredOnTheSameHeap` with `LINES`, `aPlanDrawsForTheAncestorsThatItSends`, and `NeededAncestorsTest` against a walk.
