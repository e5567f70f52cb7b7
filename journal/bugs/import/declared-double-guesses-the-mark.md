# A declared double is read with a point in a file that has decimal commas

**Found by** a model, testing independently.

**How it showed.** `1.200` under `volume:double` became 1.2, beside a column with `3,5`. Without the declaration the import asked.

**Cause.** Declared columns are not surveyed, and are read as Java spells numbers.

**Fix.** Such a cell is refused if the file has semicolons, and another column clearly has decimal commas. Semicolons alone do not count, since Neo4j's files use them with points.

**Test.** `NumberSpellingsTest.aDeclaredDoubleBesideDecimalCommasAsksForTheMark`.
