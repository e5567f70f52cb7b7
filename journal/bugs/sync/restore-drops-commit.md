# A commit during the last step of a restore was lost

Found by a model, testing independently.

**How it showed.** A commit to the new cluster's `main` returned a stamp, `restore` succeeded, and `main` lacked the commit.

**Cause.** Nothing kept commits out between the check that `main` is empty and its deletion.

**Fix.** The restore first has the shards refuse commits to it, as for a deleted branch, and checks again. The update that replaces it
demands that this still holds. A refused restore opens it again, and so does the janitor after a node's death.

**Cost.** If the node dies in that step and the restore is not run again, `main` refuses commits for up to 90 s.

**Test.** `RestoredPastTest.commitThatRacesARestoreIsRefusedOrRefusesIt`, which lost the commit in 22 of 40 seeds, and
`restoreWhoseNodeDiesLeavesAMainThatTakesCommits`.
