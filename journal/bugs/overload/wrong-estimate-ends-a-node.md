# Any wrong estimate of memory ended a node

**Found by** a model, testing independently, as the common part of [three](tiny-values-exhaust-heap.md) [other](half-regions-exhaust-heap.md) [bugs](path-holds-a-page-for-each-step.md).

**How it showed.** A request held more than it had drawn, and its node exited with `OutOfMemoryError`. Many entries of this folder are of that kind, and each was fixed alone.

**Cause.** Nothing compared the budget with the heap.

**Fix.** `HeapGuard` hears of every collection of the JVM. Above 85% it forces a full one, and above 80% live it raises the budget's alarm. Work fails only where it could already be refused: when it draws, reads or gives way. So a commit that has been sent is never told that it failed. An idle transaction is cancelled at the next check of leases.

The victims are not chosen by what they have drawn, since that is the figure in doubt: the path query had drawn a few MiB when it filled the heap. They are chosen by all that has passed through their hands, with nothing subtracted.

**Not chosen.**

- Catching `OutOfMemoryError`. It strikes whichever thread allocates next, perhaps a replica in the middle of an entry.
- Acting on the heap's use after a young collection. That counts old garbage, so healthy requests would get a final error.
- Throwing into a fiber at any wait. A commit under way would then report a failure, and take effect.

**Cost.** One full collection, with its pause, whenever the heap passes 85%. In an alarm a long, harmless scan is stopped together with the culprit. One allocation of over 15% of the heap, or work on no account, can still end a node.

**Test.** `HeapGuardTest` has a request hold a hundred times what it pays for, under G1 and the serial collector, and `HeapBudgetTest` checks who is stopped. In `HeapAlarmTest` an idle transaction must give up its memory. The three queries were also run on a build with the guard and the old query engine: each was refused, and all three nodes lived.

Of 26 further extreme queries on a node of 192 MiB, the guard had to stop one: a search for 1.4 million ids, whose set of nodes was not paid for. It is now, and `ExtremeShapesTest` has it.
