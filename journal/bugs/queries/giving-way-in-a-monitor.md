# A query could give way while it held a monitor

**Found by** a model, reading the code.

**How it showed.** It did not. A draft elsewhere waited inside `Suppliers.memoize`, and the JVM crashed; `Repeating` had the same shape, since listing a trail counts work and so may give way.

**Cause.** Guava's memoizer is synchronized, and `MonitorsTest` does not follow callbacks.

**Fix.** `Repeating` uses `Lazy`, which takes no lock.

**What did not work.** A walk of 3,000 steps that lists each trail passed in the simulation with the old code too, so that test was dropped.

**Cost.** None.

**Test.** None that fails without it.
