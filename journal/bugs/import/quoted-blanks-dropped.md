# A column of blanks in quotes was dropped

**Found by** a model, testing independently, as a lead. A test then confirmed it.

**How it showed.** A quoted line break gave no prop if its column had nothing else.

**Cause.** The survey passed over blanks, so the column counted as numbers with gaps.

**Fix.** A blank in quotes counts as `"NA"` does: it is text, unless the column or the branch has numbers, codes or bools.

**Cost.** None.

**Test.** `MeantColumnsTest.blanksInQuotesAreTextUnlessTheyStandAmongNumbers`.
