# An old reach keeps both links if its props name neither

**Found by** a model, reading the code. **Still open.**

**How it shows.** A reach between junctions was imported before 0.4.0. A program changes the props that named its ends, and two branches give it different upper junctions without a new import. Their merge keeps both links.

**Cause.** Such a link stores no table, so [only those props](merge-keeps-a-link-too-many.md) tie it to its reach.

**What was weighed.** No fix was built. The key alone could stand for the reach, wherever it is an entity's id. But keys such as `0` are ids too, and a preference would then [drop unrelated links](additions-that-share-a-key.md), which is worse than keeping one too many.

**Test.** `MergeRouteDisputesTest.reachWithoutATableKeepsOneLinkThoughItsPropsNameOtherEnds` is marked as expected to fail.
