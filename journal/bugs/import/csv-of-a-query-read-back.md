# Importing a query's CSV made a new entity and changed text

**Found by** a model, testing independently.

**How it showed.** The id `-12` came back as a second entity `'-12`, and padded text was trimmed.

**Cause.** The writer puts an apostrophe before what a spreadsheet would run, and left padding unquoted. The reader knew of neither.

**Fix.** `FormulaMarks` has the rule for both. A text's own apostrophe in such a place gets a second one, without which the marks could not be undone. Nothing in a file says who wrote it, so the import refuses until `--apostrophes` decides. Removing them unasked would change other programs' data in silence. Padded text is quoted.

**Cost.** A table with a cell such as `'-` needs `--apostrophes keep`.

**Test.** `QueryCsvTest`, with 2,000 random texts.
