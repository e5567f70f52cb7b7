# Removing a prop that a link lacks took it from its table

**Found by** a model, testing independently.

**How it showed.** After `MATCH ()-[r]->() REMOVE r.tmp`, a corrected table was refused, though no link had had that prop.

**Cause.** Every assignment wrote the link again.

**Fix.** Removing an absent prop writes nothing.

**Cost.** None.

**Test.** `ExpressionsTest.removingAnAbsentPropLeavesALinkAlone`.
