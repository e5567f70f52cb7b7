# Arabic values changed places in the console

**Found by** a model, testing independently.

**How it showed.** Old and new value swapped, and lists were reversed.

**Cause.** Neighbouring values formed one run from right to left.

**Fix.** Each such text is put between Unicode isolates, and old and new values are isolated by style. A copy of such a text from the page includes those marks.

**Cost.** None.

**Test.** `TrueValuesTest.textsFromRightToLeftKeepTheirPlacesInAList`, in Chromium.
