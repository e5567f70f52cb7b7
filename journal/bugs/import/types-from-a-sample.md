# The type of a rare prop was missed

**Found by** a model, reading the code.

**How it showed.** One link among over 2,000 sources had the double `km`. A new link with the cell `3` got an integer, though what the branch holds is meant to decide. Among codes, `13` likewise became a number.

**Cause.** The import looked at the table's first rows, at 100,000 other entities, and at the links of 2,000 sources, and took a prop that it had not seen for new. It also knew only 100 of the rows' types, and only those of the first rows' entities.

**Fix.** A column of numerals is new only once the search has reached the end of the branch (`HeldTypes`). The types come from all rows. Words are stored as text whatever is found, so for them the old limits stay.

**Weighed and dropped.** Refusing at the limit would stop every import of a new column into a large branch, which worked before. A list of each prop's types in the store would need every write, fork and merge to keep it up.

**Cost.** A new column of numbers has the import read all entities of its types, or all links of the branch, however few rows it has. At the old limit it says so, and that a type in the header spares the search.

**Test.** `LateFaultsTest`: `aRarePropOfLinksDecidesItsColumnsType`, `aRarePropOfEntitiesDecidesItsColumnsType` and `soDoesThePropOfATypeThatOnlyALateRowsEntityHas`.
