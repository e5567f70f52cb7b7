# A gap in a list of numbers shifted the series

**Found by** a model, testing independently, on b2a09857.

**How it showed.** `1.5;;3.5` under `monthly:double[]` gave two values.

**Cause.** Blank items were dropped.

**Fix.** A blank item before another is refused, as null in a JSON list is.

**Cost.** None.

**Test.** `MeantColumnsTest.aGapInAListOfNumbersIsRefused`.

**Found later** by a model that tested the fix. `1.5;;` still loaded, since splitting drops empty items at the end. It is refused now. Test: `MeantColumnsTest.aGapAtTheEndOfAListIsRefused`.
