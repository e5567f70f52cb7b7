# The console sorted a column with NaN wrongly

**Found by** a model, testing independently.

**How it showed.** The greatest of 1,938 flows stood in row 727.

**Cause.** Rows were compared by subtracting doubles.

**Fix.** Keys are compared, integers exactly, with null below and NaN above all numbers.

**Cost.** None.

**Test.** `TrueValuesTest.numbersSortExactlyWithNanAboveThem`, in Chromium.
