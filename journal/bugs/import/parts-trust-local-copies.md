# The parts of an import can mix different copies of a table (open)

**Found by** a model, while fixing [mixed exports](parts-mix-two-exports.md).

**How it shows.** Two parts have files of the same names from different nights. The branch gets rows of both.

**Cause.** The parts agree on the names of the files, and on an export's mark, which other tables lack.

**No fix was tried yet.** Checksums would make every part read all files. Sizes would miss many changes, and forbid mending a refused file.

**Test.** `PartsLikeWholeTest.partsDoNotMixDifferentCopiesOfATable` is expected to fail.
