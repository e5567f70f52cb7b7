# `--number-column` left text in JSON as it was

**Found by** a model, testing independently, as a lead. A test then confirmed it.

**How it showed.** `"km":"1.5"` stayed text, with no note.

**Cause.** Only cells of delimited files were surveyed and parsed.

**Fix.** Text in such a column is read as a cell of CSV is, in Parquet and under `props` too. A list of text is refused.

**Cost.** None.

**Test.** `MeantColumnsTest.textInJsonIsReadAsNumbersOnRequest`.
