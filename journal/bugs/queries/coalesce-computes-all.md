# coalesce failed on an argument that it did not need

**Found by** a model, testing independently.

**How it showed.** `coalesce(r.slope, r.drop / r.km)` raised a division by zero for a reach with a slope.

**Cause.** It was an ordinary function, whose arguments are computed first.

**Fix.** The compiler stops at the first value.

**Cost.** None.

**Test.** `ExpressionsTest.coalesceStopsAtItsFirstValue`.
