# `--replace-all` deletes every untyped entity for a row that names no type

**Found by** a model, testing independently. Release 0.4.0 has it too.

**How it showed.** A table of dams came with a second file that added their heights, and had no column of types. The import succeeded, and deleted all gauges, which had been loaded without a type.

**Cause.** Each row's type counted among the files' types, also the empty one. In a row, though, it means that the entity keeps its type.

**Fix.** The empty type counts only if some entity of the files ends up with it: none of its rows has a type, and neither has the branch.

**Weighed and dropped.** Counting the stored types of such rows would let a file of heights alone delete dams, which it never named.

**Cost.** With rows that lack a type, the import goes through its sorted rows once more, and looks those entities up until it finds an untyped one.

**Test.** `SparseRowsTest.aRowThatLeavesItsTypeToAnotherFileOrTheBranchReplacesNoUntypedEntities`.
