# `--split-ends` reads `[2.0, 3.0]` as the ids `2.0` and `3.0`

**Found by** a model, testing independently.

**How it showed.** With `--missing skip`, every reach that splits lost its links. A lone `[3.0]` was read as 3.

**Cause.** Splitting made the cell a typed list, whose items are taken as they are.

**Fix.** The ends keep their cell's form, and each is surveyed and spelled like any id.

**Test.** `NumberSpellingsTest.severalEndsInACellAreSpelledAsOneIs`.
