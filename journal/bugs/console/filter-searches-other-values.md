# The console's filter searched other values than it showed

**Found by** a model, testing independently.

**How it showed.** "null" and "2.0" matched nothing, and "7" matched every null.

**Cause.** It searched the keys for sorting, and no numbers at all beside a text.

**Fix.** It searches the text of each of a query's cells.

**Cost.** None.

**Test.** `TrueValuesTest.theFilterSearchesWhatIsShown`, in Chromium.
