# A restored cluster took collected entities for deleted, if a partner's copy was the base

Found by the model that wrote `RoundTripTest`, in about one seed of a hundred.

**How it showed.** The original reported "deleted or collected" as a conflict. The restored cluster deleted the entity without one.

**Cause.** A merge doubts its remains if the base is a copy of one of the side's own layers, at a stamp that this has not kept. It knew
its own layers by their cluster's number, and a restored layer has the original's. It also took a new cluster's low horizon to mean that no
remains had been pruned.

**Fix.** It compares the snapshots' global names, and takes a restored branch to be pruned up to a retention before its backup.

**Cost.** None.

**Test.** `RestoredMergesTest.whatWentLongAgoSinceAForgottenBaseIsNotTakenForDeleted`.
