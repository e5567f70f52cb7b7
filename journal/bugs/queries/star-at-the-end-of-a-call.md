# RETURN * was refused in a CALL with imports

**Found by** a model, testing independently.

**How it showed.** `CALL (g) { MATCH (g)-->(r) RETURN * }` failed with "declared already".

**Cause.** The star stood for the imports too, which the caller has.

**Fix.** The resolver leaves the caller's variables out of that star.

**Cost.** None.

**Test.** `NamesTest.aStarAtTheEndOfACallStandsForItsNewVariables`.
