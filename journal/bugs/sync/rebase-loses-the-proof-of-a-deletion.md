# A rebased branch has false conflicts with its old backup

**Open. Found by** a model, testing [the fix for old backups](old-backup-doubts-deletions.md). Release 0.4.0 has it too.

**How it shows.** A fork is backed up, a user deletes one of its entities, and past retention the fork is rebased. A merge of the fork into its copy from that backup reports the entity as `deleted or collected`.

**Cause.** Read from the code, and not traced further: the records of sweeps that prove a deletion belong to one layer, and a rebase gives the branch a new one.

**What was tried.** Nothing yet. A rebase would have to hand on those records, and the stamp since which they are complete.

**Test.** `RestoredRelativesTest.aDeletionSinceAnOldBackupIsNoConflictAfterARebase`, marked as expected to fail.
