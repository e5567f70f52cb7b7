# Two restores of one branch fail each other

**Found by** a model, testing independently.

**How it showed.** Of three `restore --branch wet --as NAME` at once, one or two called the backup not whole.

**Cause.** The temporary mirror was named after the runs alone, and the first command to finish deleted it.

**Fix.** Its name also depends on the new branch's. A random name would have kept an interrupted restore from going on.

**Cost.** Each command loads its own copy.

**Test.** `RestoredRelativesTest.twoRestoresOfOneBranchDoNotDisturbEachOther`.
