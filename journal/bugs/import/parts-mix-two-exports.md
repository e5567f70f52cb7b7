# The parts of an import loaded half each of two exports

**Found by** a model, testing independently.

**How it showed.** One machine still had the export of the night before. Both parts reported success, and half of the reaches had old values.

**Cause.** The parts compared only the names of the files, which are the same in every export.

**Fix.** They also agree on the name under `marks`, which has the branch and the stamp. It is a mark of its own, so an import that 0.4.0 began can still be resumed.

**Weighed and dropped.** Checksums of all files would make every part read everything, and their sizes would make a file that failed its check impossible to mend without starting anew. So copies of tables that have no marks are still taken on trust.

**Test.** `PartsLikeWholeTest.partsThatReadDifferentExportsAreRefused`.
