# A `Branch` of another cluster stood for one of this cluster's

**Found by** a model, testing independently, on b2a09857.

**How it showed.** In a program with two clusters, `ours.diff(theirs)` was empty, and `study.merge_into(theirs)` committed on the wrong cluster's `main`.

**Cause.** The clients sent the other handle's ref to their own nodes, and `main` has the same ref everywhere.

**Fix.** If two handles come from different connections, both clients compare the clusters' ids, and refuse two clusters.

**Cost.** A `status` call on each connection, in that case alone.

**Test.** `DoubtfulAnswersTest.aBranchOfAnotherClusterIsNotTakenForOneOfThis` and `test_a_branch_of_another_cluster_is_refused`. These two were written with the fix; the tester's script showed the failure.
