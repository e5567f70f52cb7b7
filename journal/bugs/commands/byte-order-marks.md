# Some files were refused with a byte-order mark

**Found by** a model, testing independently.

**How it showed.** The list for `--remove-links`, saved on Windows, was "not valid JSON". In UTF-16 the whole error was "Input length = 1".

**Cause.** Tables and the shell each skipped the mark by themselves, and the list and workload files did not.

**Fix.** All of them, and `client.json`, go through `TextFiles`, whose error names the file and says to save it as UTF-8.

**Weighed and dropped.** `--encoding` does not apply to the list, which the import itself wrote in UTF-8.

**Test.** `LateFaultsTest.theListOfLinksToRemoveMayBeSavedOnWindows` and `TypedValuesTest.aWorkloadMayHaveAByteOrderMark`.
