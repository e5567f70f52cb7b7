# More ways in which a history differed from its twin

**Found by** `MergeTwinsTest`, on 4 of 2,600 fresh histories with a partner. Each had its own cause.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A `(bases differ)` conflict on garbage that nobody could see | A fork's mirror keeps all remains, and the fork pruned them. A branch that merged the fork later lacked what the base's copy had | A fork keeps the remains of what it had by its last sync | `CopiedBasesTest.garbageThatOnly…` |
| A user's deletion was `deleted or collected` after a restore | The base was taken for a forgotten stamp of one of the side's layers, though the side had left that layer before it | Only a layer that the side reads beyond the base counts | `CopiedBasesTest.deletionIsNotDoubtedForAStamp…` |
| A merge was refused after a restore | A replaced mirror comes back as a deleted branch. The janitor did not see that a newer mirror continues it, and released its pins | It looks at all copies | `CopiedBasesTest.replacedMirror…` |
| A `(bases differ)` conflict on a live link | A second sweep of an id writes plain tombstones over the first one's remains. These counted as a commit, which made a second base | A tombstone with the stamp of its header's remains is no commit, in the search for bases and in pruning. A sweep no longer writes over a user's tombstone | `SweepsAreNoCommitsTest` |
| On a later run, a user's deletion was `deleted or collected` | One forgotten layer under a base cast doubt on every absence | A tombstone is doubted only if that layer has the entity. Where no record is left the doubt stays, since the base may have merged the entity from a later forgotten stamp | `CopiedBasesTest.deletionIsNotDoubtedForAForgotten…` |

**Cost.** A fork that is synced keeps its garbage's remains until it is deleted, as its mirror does.

**What failed.** For the first I had the merge ignore garbage that no snapshot has live, that only some bases remember, and of which a side has no trace. A user's deletion can look just so,
and 9 of 900 histories then differed.

**The garbage of `main`.** The first also happened to it: `CopiedBasesTest.garbageOfMain…`. No random history has shown it. `main` now keeps the remains that it has sent [while the partner has an older study](restored-merges-differ.md).
The rule for [handed-on remains](restored-merges-differ.md) did not help here, since the side in question had no record at all, and on the partner that looks just like a user's deletion whose tombstone was pruned.

**What the twins still excuse.** The twin has a conflict more where garbage that no other branch ever saw links to an entity that the other side has deleted, or differs between two bases. That garbage has been pruned, and keeping it would
keep nearly all. About one merge in 10,000 is left out for that. Plain histories do not excuse the second kind, and one of them failed for it.

**Not fixed.** In one varied history the collecting cluster had the conflict more. `main` used an id again, and of two bases only one had the new entity. In the twin both had the old one, with the same values. By its steps the old one was garbage that
had been pruned, so this is the usual conflict between bases that differ. `PrunedRemainsTest.idThatIsUsedAgainAfterPruningMakesNoConflictBetweenBases` stages it, and is expected to fail. Only keeping all garbage for good would avoid it, and the rule for merges allows a conflict.

**Runs.** After the first four fixes, 6,300 fresh histories ran on five successive builds, and three failed: the plain one above, the fifth row, and this one. Only the last 1,200 ran on the last build. None merged to another graph.
