# `--null` ignores the decimal mark

**Found by** a model, testing independently.

**How it showed.** With `--decimal-point --null -9999 --null -1`, the cell `-9,999` was stored, and `-1,000` was dropped.

**Cause.** Cells were compared with the markers as if a lone mark were always the decimal one.

**Fix.** They are read with the mark that an option gives, or else with the one that other cells of their column leave no doubt of.

**Weighed and dropped.** The mark that the column is finally read with. Markers are left out of the survey, so among integers `-1,000` would have got the default point, and become a value.

**Test.** `NumberSpellingsTest.aNullGoesByTheChosenDecimalMark`.
