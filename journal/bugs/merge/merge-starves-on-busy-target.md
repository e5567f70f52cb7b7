# A small merge into a busy branch never ended

**Found by** the promise check of the last release, where a merge with a busy `main` gave no result for 3 minutes on starved nodes. The simulation shows a merge that never
goes through when the network is slow and others write the same entities. That this was the cause in that run is likely, and not shown.

**Cause.** A small merge is one strong transaction. Once a try takes longer than its leases, each write to a merged entity makes it start again, until the call times out.

**Fix.** After 5 s, or half of its call, it goes on as a large merge. That outlasts calls, and freezes the target on its third try.

**Cost.** The target's commits wait during that last try.

**Test.** `MergeProgressTest.smallMergeIntoATargetThatKeepsOvertakingItEnds`.
