# Repeating an import changes a list such as `[1.5, 2]`

**Found by** a model, testing independently. Release 0.4.0 has it too.

**How it showed.** The second run stored `[1.5, 2.0]`. For a link without a key it was refused as a possible correction, so an interrupted import could not be finished.

**Cause.** A row's numbers take the type of those that they replace, and a list was judged by its first item.

**Fix.** A value stays as it is stored if the row has the same numbers.

**Test.** `SparseRowsTest.aListOfIntegersAndDoublesStaysWhenItsImportIsRepeated`.
