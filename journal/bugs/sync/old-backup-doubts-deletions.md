# A branch that was restored alone from an old backup has false merge conflicts

**Found by** a model, while fixing [the same after a full restore](restored-branch-loses-its-base.md).

**How it showed.** `main` deleted an entity, and five backups and a retention later the first backup was restored as `monday`. Merging `main` into it stopped with `deleted or collected`.

**Cause.** A cluster keeps only its last four backups' stamps. Once tombstones and remains are pruned, a deleted entity and a collected one both have no record.

**Fix.** From a branch's first backup on, pruning leaves the record of each sweep, and writes one for remains that came without it. The catalog says since when. An entity that the base has, and that has neither remains nor a later such record, was deleted by a user. So was one that a later tag shows, since the tag would have kept its remains; that also holds in a restored cluster.

**Other ways.** Keeping the remains themselves would keep all garbage with its content, since the cluster does not know which backups still exist. One stamp for a branch's last sweep helps only where nothing is ever collected. Deleting whatever the other side has not touched would also delete what a rescued entity leads to.

**A wrong guess.** I expected collected entities to stay conflicts. But the code for sweeps of release 0.2.0 read the new records, and let the base stand in for the remains. That drops the edits before the sweep in silence, and may keep links to deleted entities, so it is now limited to those old sweeps.

**Cost.** A record with the id of each entity that a backed-up branch ever collects, for as long as the branch exists, and a row in the catalog for each such branch, from cluster version 2 on. Backups do not carry these records.

**Still open.** What was really collected [is still a conflict](../merge/deleted-or-collected.md).

**Test.** `RestoredRelativesTest.aBranchThatIsRestoredFromAnOldBackupMergesWithoutFalseConflicts` and `whatWasCollectedSinceThatBackupIsNotTakenForDeleted`, `RestoredMergesTest.soDoesItAfterARestore`.
