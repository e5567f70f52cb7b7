# A backup was listed while its chunks lay elsewhere

**How it showed.** Two of three nodes saw the repository's folder through an overlay mount, as a container may. The backup succeeded and was listed, but lacked their chunks and did not restore. With an empty folder in place of the overlay it was whole. No release had this.

**Cause.** The [pass](../../design/carrying.md) shows that a node can read what the command writes. The reverse was inferred.

**Fix.** Before it writes the index, the command looks for every chunk, and compares its size.

**Cost.** One more listing of the new backup's chunks, which on S3 is a request for each 1,000.

**Test.** `RepositoryTest.aBackupIsNotListedIfAChunkThatWasReportedIsNotThere`.
