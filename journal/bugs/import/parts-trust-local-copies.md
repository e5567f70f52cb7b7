# The parts of an import could mix different copies of a table

**Found by** a model, while fixing [mixed exports](parts-mix-two-exports.md).

**How it showed.** Two parts had files of the same names from different nights. The branch got rows of both.

**Cause.** The parts agreed on the names of the files, and on an export's mark, which other tables lack.

**Fix.** Each part already records the checksums of its own files. Once all have, and before it writes, a part compares those with the files as it sees them, and refuses if one differs.
It skips the reading for a part whose files have the same sizes, times of writing and times of change as that part saw, which is so in a shared folder and not for a copy (`Copies`).

**Weighed and dropped.** Checksums alone would have 600 parts read 30 TB each from a shared folder. Sizes miss a changed digit. The time of writing is kept by `cp -p`, and can be set. Inode numbers need not agree between two mounts.
Two small copies can be written within one tick of the kernel's clock, so a share of up to 1 MiB is always read.

**Cost.** A part with a local copy reads all of it once more, at each start. A shared file system that showed each machine another time of change would cost the same; only local folders were tried.

**Test.** `PartsLikeWholeTest.partsDoNotMixDifferentCopiesOfATable`.
