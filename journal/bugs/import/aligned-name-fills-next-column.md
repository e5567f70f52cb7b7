# An aligned name with a space filled the next column

**Found by** a model, testing independently.

**How it showed.** `Rio Grande` before an empty cell became the name `Rio` and the state `Grande`.

**Cause.** Only short rows were checked for their alignment.

**Fix.** Two words, one space apart, are refused if they are flush with one title and end before the next.

**Cost.** A ragged row that is flush by chance is refused too.

**Tried, or weighed and dropped.** Requiring every cell under its title would refuse ragged files. Trusting one flush right edge refused `y Oder BB`, so another row has to agree.

**Test.** `MeantColumnsTest.aNameWithASpaceDoesNotFillTheNextAlignedColumn` and `rowsThatOnlyResembleThoseFaultsLoad`.

**Found later** by a model that tested the fix. Single spaces that lined up by chance were refused. Some line must now have padding after the column. Test: `MeantColumnsTest.singleSpacesAlignNothing`.
