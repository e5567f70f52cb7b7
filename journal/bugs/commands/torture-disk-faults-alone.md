# `torture` met disk faults one at a time

Found by a model, testing independently. The cluster had to be healthy after each disk fault, so on real processes no refill or repair met a kill, a pause or a cut.

**Fix.** The fault `disk-and-more` wipes, rolls back, corrupts or fills a disk, and strikes again within 5 s. `check` follows both. Two nodes may then be out, so lag is not judged during it.
A run of 330 s with five such pairs broke no promise.

**Cost.** The default faults have one more kind, so a seed draws others than before.

**Test.** `TortureTest.aDiskFaultThatMeetsAnotherCostsNoCommit`.
