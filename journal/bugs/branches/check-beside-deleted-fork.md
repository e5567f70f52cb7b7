# `check` failed when an old fork was deleted meanwhile

**Found by** a model, testing independently, under a load with expiring forks. `check` ended with "main@STAMP is past retention", and gave no result for any branch.

**Cause.** It reads `main` in steps between the fork points. `Retained` counted only live forks, although pruning spares a fork point until the fork is erased.

**Fix.** Work on snapshots also accepts the fork point of a fork whose deletion the horizon has not passed. A running job holds the horizon below that. Nothing else was tried, and it cost nothing that was seen.

**Test.** `PruneTest.forkThatIsDeletedDuringACheckStillHoldsItsForkPoint`.
