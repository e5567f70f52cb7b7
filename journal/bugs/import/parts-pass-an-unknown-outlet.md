# An import in parts passed over an outlet that is no entity

**Found by** a model, testing independently.

**How it showed.** A row of links with an unknown source and no target was refused by a whole import, and passed in parts.

**Cause.** The parts learned of missing ends only from commits that the nodes refused, and such a row makes no edit.

**Fix.** Those ends are looked up, and go through the same check as the ends of links.

**Cost.** One read for 2,000 such rows.

**Test.** `PartsLikeWholeTest.randomTablesGiveTheSameGraphOrAreRefusedBothWays` imports seeded tables with one odd row, whole and in two parts that are stopped at every wait. It failed on its second seed.
