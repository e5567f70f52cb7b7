# Merges with several bases depended on their order, and on pruning

**Found by** `MergeTwinsTest`, on 10 of 3,200 fresh histories, whose lists of conflicts differed from their twins'. I traced three of them.

**Causes.** The search for `route` conflicts read only the newest base. And a round of pruning can come to an entity twice: the second time it took the trace that it had just left for a spare one, and removed it.
A commit that had only been undone then vanished, and a base with it.

**Fix.** A route is judged against the links of all bases. A round remembers which traces it has chosen.

**Afterwards.** Of 2,200 fresh histories after the fix, two differed, and I did not trace them. In one the twin had a further conflict between bases that differ, which the test excuses on garbage. In the other a merge with a partner had a `deleted or collected` conflict. Later runs [traced such differences](twins-differ-across-copies.md).

**Cost.** None.

**Test.** `MergeReroutesTest.orderOfTheBasesDecidesNoRoute` and `LastCommitsTest`.
