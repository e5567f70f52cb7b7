# A cell with two ends passed after 100,000 missing ends

**Found by** a model, reading the code.

**How it showed.** Among 300,000 links to ends such as `Outlet 17`, `--missing skip` dropped the cell `x31 x21` and cut the river.

**Cause.** The candidates were held in memory, and those past 100,000 were not examined.

**Fix.** They are sorted on disk, and looked up in batches in a set of ids that is on disk too. Keeping the list and working it off in turns would have read all ids once for each turn.

**Cost.** An import that has such ends takes some tens of bytes more for each id in the temporary folder.

**Test.** `LateFaultsTest.aCellWithTwoEndsIsFoundAmongAnyNumberOfMissingEnds`.
