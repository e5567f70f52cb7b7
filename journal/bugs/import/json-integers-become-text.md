# Integers in JSON and Parquet became text

**Found by** a model, testing independently.

**How it showed.** If any entity held digits as text under that name, 14 was stored as "14", and 1.5 as a double.

**Cause.** The column's reading fitted typed cells to the codes that the branch holds.

**Fix.** A typed cell is fitted only to numbers, or to the code that it replaces on its own entity.

**Cost.** None.

**Test.** `EveryRowTest.anIntegerInJsonStaysOneBesideOtherEntitiesCodes`.
