# A reversed reach kept both links

**Found by** a model, testing independently.

**How it showed.** One side reversed a reach between junctions whose link stores no table, and the other led it elsewhere. A preference kept both links.

**Cause.** `KeyedRoutes` asked whether the set of ids that the props name had changed, and a reversal leaves that as it was.

**Fix.** It compares them prop by prop. Nothing else was tried.

**Cost.** None.

**Test.** `MergeRouteDisputesTest.reachWithoutATableThatOneSideReversedKeepsOneLink`.
