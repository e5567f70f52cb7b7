# A query across branches took its own time and memory

**Found by** a model, testing independently.

**How it showed.** On an idle node, 14 branches of 2 s each timed out with a timeout of 6.6 s. Twelve branches that each sorted 730,000 values were refused for want of memory, though each fitted.

**Cause.** Up to six branches ran as fibers of one lane, under one deadline and one limit.

| Option | Verdict |
| --- | --- |
| Multiply the timeout by the branches under way | A branch that hangs would hold the query six times as long, and memory is not helped |
| Only run a failed branch again alone | The branch whose turn it is may have given rows already, and cannot run again |
| Wait for the early branches before using the present one | Their round trips would no longer overlap with it |
| **Treat an early branch as a guess** | Chosen |

**Fix.** A branch that begins before its turn gets half of the timeout and 1/32 of the heap. If it fails, all early ones are dropped and the present one gets a whole timeout again. A branch that fails in company before its first rows are used runs again alone. The query then goes one by one until it has done four times as many, so the work done in vain grows with the logarithm of the branches.

**Cost.** A query that must fail at a later branch can take 2.5 timeouts to do so. Branches that need over half of the timeout, or much memory, no longer overlap.

**Test.** `AcrossAsAloneTest.branchesThatFitAloneDoNotCrowdEachOtherOut`, which failed before. Work takes no time in the simulation, so the timeout was checked only on a real node.
