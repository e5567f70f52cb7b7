# Forks of two mirrors could not be merged after a restore

Found by a model, testing independently.

**How it showed.** The source had merged `wet` into `main`. A partner forked both mirrors, and was backed up and restored. The merge of the
two forks was refused for a base that was not stored, though the original made it.

**Cause.** A backup took merge bases from the catalog's pins. A merge that a mirror's source made has none; its base is only one of
another mirror's published stamps.

**Fix.** A backup reads the merge markers of each mirror that it holds, and lists the snapshots that they name as bases, if a copy or one of the cluster's own
branches has them.

**Cost.** One read for each such mirror, and the merged mirrors' own changes in the backup.

**Test.** `RestoredPastTest.forksOfMirrorsMergeFromTheBaseOfAMergeThatTheirSourceMade`,
`RestoredMergesTest.ownSnapshotThatAMirrorsSourceMergedStaysABase`.
