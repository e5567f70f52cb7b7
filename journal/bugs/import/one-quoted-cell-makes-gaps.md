# One quoted cell makes a correction drop the words `None` and `NA`

**Found by** a model, testing independently. Release 0.4.0 has it too.

**How it showed.** A correction set a column of words to `None` in all its rows, and one name had a comma, and so quotes. The old values stayed, with a note.

**Cause.** Any quote in the file was taken for the style of R, which quotes all text and leaves a gap bare.

**Fix.** A file with a bare word is not in that style. Only cells that begin with a letter count, since R leaves dates bare.

**Test.** `SparseRowsTest.aQuotedCellBesideBareWordsMakesNoGaps`.
