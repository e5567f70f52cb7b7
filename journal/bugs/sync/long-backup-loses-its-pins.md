# A backup that takes over a day loses its snapshots

**Found by** a model, reading the code.

**How it showed.** In the simulation, a backup that was a day old and still reading got `Expired`, after others had ended. The manual says that 30 TB take days through the command.

**Cause.** Nothing tells the cluster that a command has died, so it gave every plan up a day after it began.

**Fix.** Reading a chunk renews the plan, at most every ten minutes. The cap of 32 unfinished plans goes by the same time, so reruns do not push out the one that they resume. The command resumes a backup within a day of its last note.

**Cost.** A table in the catalog, from cluster version 2 on.

**Test.** `FilePinsTest.backupKeepsItsSnapshotsForAsLongAsItReads`.
