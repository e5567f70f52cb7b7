# Parallel rows whose key was `NA` became one link

**Found by** a model, testing independently.

**How it showed.** Three rows gave two links, one with the empty key.

**Cause.** A missing id is an empty text, which was then used as the key.

**Fix.** In delimited text, such a cell is no key.

**Cost.** None.

**Test.** `OtherLinksTest.rowsWhoseKeyIsMissingStayApart`.
