# `--null` ignores the decimal mark

**Found by** a model, testing independently.

**How it showed.** With `--decimal-point --null -9999 --null -1`, the cell `-9,999` was stored, and `-1,000` was dropped.

**Cause.** Cells were compared with the markers as if a lone mark were always the decimal one.

**Fix.** In a column of numbers they are read with the column's own mark, if an option or some cell has settled that. The first form used the option's mark everywhere, and a tester showed that it dropped text, and values of a column with clear decimal points.

**Weighed and dropped.** The column's mark in all cases. Markers are left out of the survey, so among integers `-1,000` would have got the default point, and become a value.

**Test.** `NumberSpellingsTest.aNullGoesByTheChosenDecimalMark`.
