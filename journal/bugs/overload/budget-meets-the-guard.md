# On a small heap, a request within its budget raised the alarm

**Found by** CI, once in about eight runs: `ExtremeShapesTest.keepingValuesOfJustOverHalfARegionIsRefused` got `InvalidArgument` with another message than the budget's. The log was cut there, and the only other such message is the guard's.

**Cause.** A request might take 5/8 of the heap, and [the guard](wrong-estimate-ends-a-node.md) raises its alarm at 4/5. That leaves the node itself 34 MiB of a heap of 192. An idle node keeps 27 to 41 MiB alive.
So the query of that test always came close, and failed if the guard happened to measure in its last few milliseconds. Eighty repeats did not fail, but their full collections found up to 147 MiB alive, where the alarm comes at 153.6.

**Fix.** A request and the node's own 48 MiB together stay within 3/4 of the heap. That changes nothing from 384 MiB on.

**Cost.** One request may take 96 MiB of a heap of 192 in place of 120, and 144 of 256 in place of 160.

**Test.** `HeapBudgetTest.theLargestRequestAndTheNodeItselfStayBelowTheAlarm`. The test that failed is unchanged.
