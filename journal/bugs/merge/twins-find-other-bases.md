# Merges with several bases depended on their order, and on pruning

**Found by** `MergeTwinsTest`, on 10 of 3,200 fresh histories, whose lists of conflicts differed from their twins'. I traced three of them.

**Causes.** The search for `route` conflicts read only the newest base. And a round of pruning can come to an entity twice: the second time it took the trace that it had just left for a spare one, and removed it.
A commit that had only been undone then vanished, and a base with it.

**Fix.** A route is judged against the links of all bases. A round remembers which traces it has chosen.

**Afterwards.** Of 2,200 fresh histories after the fix, two differed, and I did not trace them. In one the twin had a further conflict between bases that differ, which the test excuses on garbage. In the other a merge with a partner had a `deleted or collected` conflict. Later runs [traced such differences](twins-differ-across-copies.md).

**Cost.** None.

**Test.** `MergeReroutesTest.orderOfTheBasesDecidesNoRoute` and `LastCommitsTest`.

**A difference that is no bug.** One history had `(bases differ)` conflicts that its twin lacked. A fork had made an entity, which was collected and pruned before any other branch saw it, and later put the id again with the same values.
Of a later merge's two bases, one had the new entity and one had none, so they did differ. Any entity that only one base has gives that conflict, also without collection (`MergeHistoryTest`). In the twin, merges had carried the old garbage into the other base, and its values agreed by chance.
The twins now allow this label only on the type, props and content of an id that was put after its remains were pruned, and only where the sides differ. A put on remains is an update, and must merge as its twin does.

Letting a base that lacks the entity have no say would end the conflict, but misses one where that base had deleted it and both sides made it anew. A merge of the bases, as in Git, needs their own bases, which may be gone.
