# Imports of release 0.1.0 stayed unkept if they came through a mirror

Found by a model, testing independently.

**How it showed.** A river was collected after one unlink, in a branch that had merged a mirror of a 0.1.0 cluster, and in forks of such a
mirror on a partner that had been upgraded through 0.2.0.

**Cause.** A branch was marked once, for the layers that it saw then, and a merge copies entities without their layer. The survey of a
0.2.0 folder looked only at live, writable branches, so it passed over mirrors and deleted parents.

**Fix.** A merge keeps the entities that it brings, if the source has an unmarked layer that the bases lack. The survey covers every
branch that lives or can come back, with its ancestors.

**Cost.** Such a merge also keeps what programs made.

**Test.** `OldImportsTest.riverThatAMergeBrings…` and `mirrorsAndDeletedParents…`.
