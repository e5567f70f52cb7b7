# Importing a query's CSV made a new entity and changed text

**Found by** a model, testing independently.

**How it showed.** The id `-12` came back as a second entity `'-12`, and padded text was trimmed.

**Cause.** The writer puts an apostrophe before what a spreadsheet would run, and left padding unquoted. The reader knew of neither.

**Fix.** `FormulaMarks` has the rule for both. A text's own apostrophe in such a place gets a second one, without which the marks could not be undone. Nothing in a file says who wrote it, so `--apostrophes` decides, for the header too. Without it the import keeps them and says so, and refuses an id such as `'-12`. Removing them unasked would change other programs' data in silence. Padded text is quoted.

**What failed.** At first any such cell was refused. A tester showed that this stopped ordinary files, with text such as `'@home' is a film`, and that the header kept its marks.

**Cost.** A table whose ids are really spelt like `'-12` needs `--apostrophes keep`.

**Test.** `QueryCsvTest`, with 2,000 random texts.
