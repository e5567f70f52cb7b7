# Undoing an import undid another import of the same file

**Found by** a model, testing independently. No release had the marks.

**How it showed.** Two users imported different columns of one table at the same time. The first reverted her range, and the other's 20,000 links went too, with exit 0.

**Cause.** The tag that lets a second run continue an import was named after the files' bytes alone. The other import took itself for such a run, and marked its commits as hers.

**Fix.** The name also covers the options that say what the files mean. And the node takes a commit for part of an import only if it has the same author as the last one.
Options that answer a refusal, such as `--missing` or `--add`, stay out of the name: a run that adds one would else report a range without the first run's commits.

**Cost.** An import that another user has finished needs `--all` to be undone.

**Test.** `ImportBesideOthersTest.theSameFilesWithOtherOptionsAreAnotherImport` and `ImportRangeTest.anotherUsersCommitIsNotTheImportsThoughItHasItsMark`.
