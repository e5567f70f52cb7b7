# An import whose load was abandoned or refused went on by commits

**Found by** a model, testing independently on real processes of 0.6.0.

**How it showed.** After `import --abandon` had answered that the load was undone, the import wrote its 150,000 rows in 90 commits. A load that was refused for one row, the id of a chunk without its content, was followed by commits up to that row, which left thousands of entities.

**Cause.** A whole import read every ending but a commit as "write it by commits". Parts had a driver of their own, which did so after five attempts or an unknown refusal. And the importer did not check chunks as the nodes do.

**Fix.** One driver, [`LoadAttempts`](../../design/ending-a-load.md), chooses commits only before a row is sent. Rows of chunks are checked with the others, and refused with their file and line.

**Cost.** An importer of 0.6.0 still goes on by commits.

**Test.** `ImportByFilesTest.importWhoseLoadIsAbandonedFailsAndLeavesNothing` and `rowOfAChunkWithoutItsContentIsRefusedWithItsLine`, which failed first, and `LoadEndingsTest`.
