# One scan of long lists, or of one wide entity, ends a majority

**Found by** a model, testing independently.

**How it showed.** `db.scan` of 16 forks that inherit lists of 1.3 million integers ended two nodes of 256 MiB. A branch with one entity of very many props did with 2 GiB.

**Cause.** A scan drew a fixed 4 MiB. A list's item of 4 bytes becomes a cell of 9, in arrays that double. And a wide entity gave each of its props a column with a null for every row already in the batch, so memory was rows times props.

**Fix.** `PropColumnsWriter` weighs the entity that it is reading, and stops when that is more than was drawn, so that the lane can draw before the worker goes on. A batch may now end while an entity is half read, and does so before one that would widen it too much.

**An option that was dropped.** Drawing a multiple of each page beforehand needs no stopping, but the multiple is about 100 for headers of tiny props, which would refuse plain large texts.

**Test.** `ScanMemoryTest`.
