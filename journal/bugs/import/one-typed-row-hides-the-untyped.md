# One row of a typed entity made the codes of untyped ones numbers

**Found by** a model, testing [the fix for sampled types](types-from-a-sample.md).

**How it showed.** A table without types had 1,500 new rows and one for a stored gauge. The new entities got the code 13 as an integer, though the branch's untyped entities held codes as text. Release 0.4.0 did that only if the gauge was among the first 1,000 rows.

**Cause.** The untyped entities were searched only if the table named no typed one at all.

**Fix.** They are also searched if some row is new, and the table has no column of types or an empty cell in it. Searching them always was dropped: they would then decide for a table of stored gauges alone.

**Cost.** Such an import scans the entities of all types, and no longer one type, for a column that its own entities lack.

**Tests.** `LateFaultsTest`: `newRowsWithoutATypeGoByTheUntypedEntitiesThoughAnotherRowHasOne` and `aTableOfTypedEntitiesAloneDoesNot`.
