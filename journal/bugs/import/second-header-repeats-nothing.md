# A second header that repeats too few titles is loaded as a row (open)

**Found by** a model, while fixing [other second headers](second-header-with-other-ids.md).

**How it shows.** `id,name` joined with `dam,county` gives an entity `dam`, and dams whose `name` is their county.

**Cause.** Such a header has the bytes of a valid row.

**No fix was tried yet.** Any rule that refuses it also refuses ordinary tables of text.

**Test.** `LateFaultsTest.aSecondHeaderThatRepeatsNoTitleIsRefused` is expected to fail.
