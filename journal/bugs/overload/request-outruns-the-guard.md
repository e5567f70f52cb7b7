# The heap's guard raced with the work that it judged

**Found by** CI, twice, in `HeapGuardTest` and `ExtremeShapesTest`. A model that had not written the code then read three races out of it. CI had kept only the last line of each failure, so which race struck there is not known.

**How it showed.**

1. A request that filled the heap ended its node with `OutOfMemoryError`. The guard heard of a collection through two other threads, and needed two full collections before its cutoff was low enough. The test hid this: its request slowed down to 2 MB a second near the end, which a busy machine still outran. Without that pause it failed at once, under G1 and the serial collector.
2. The culprit got `Unavailable`, which clients repeat, in place of the final error. It read the alarm, and counted itself a suspect only afterwards. An alarm that was raised in between did not link to the one before.
3. A request within its limit could get the final error. The guard read the heap's use some time after its full collection, so all that was allocated meanwhile counted as live. At the next measurement that was gone, and passed for hidden memory that the request had freed.

**Fix.** Work asks the guard itself, for each 16 KiB that it has handled. That compares the collectors' counts, and only after a new collection does it take the guard's lock. So whoever grows is the one who measures, or waits while another does, and no thread has to be on time.
The budget notes under its lock which alarm last stopped work. The live bytes are those that the full collection reports itself. Where accounts change during a measurement, the doubt goes to the stopped request.

**Not chosen.** A weak reference as the sign of a collection is cheaper than the counts, but a young collection does not clear one that has been promoted. Linking every alarm to the one before needs no lock, but the chain grows for as long as the heap is full.
The caches are emptied on the guard's own thread, since work that waits for the guard may hold a cache's lock.

**Cost.** Three calls into the JVM for each 16 KiB that a request handles, which small commits and reads never reach. It was not timed. One allocation of over 15% of the heap can still end a node.

**Test.** `HeapGuardTest` no longer slows down, and failed before the fix. So did `HeapBudgetTest.workThatHearsOfAnAlarmJustBeforeTheNextIsCreditedWithWhatItFrees`, which stages the second race. `JvmCollectionsTest` stages the third, on a class that came with the fix.
