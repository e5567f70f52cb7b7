# The type of a rare prop is missed (open)

**Found by** a model, reading the code.

**How it shows.** One link among over 2,000 sources has the double `km`. A new link with the cell `3` gets an integer, though what the branch holds is meant to decide.

**Cause.** `Typing` looks at the table's first rows, at 100,000 other entities, and at the links of 2,000 sources. A prop that it has not seen counts as new. A number that replaces a stored one is not affected.

**Weighed; no fix was tried yet.** Without the limits, every import with a new column would read the whole branch, to learn that nothing has that prop. Refusing at the limit would stop all such imports into a large branch.
A real fix needs the store to know the types under each prop's name.

**Test.** `LateFaultsTest.aRarePropOfLinksDecidesItsColumnsType` is expected to fail.
