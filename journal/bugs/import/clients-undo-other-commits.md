# Reverting an import's range can undo others' commits within it (open)

**Found by** a model, while fixing [the command](undo-takes-other-commits.md).

**How it shows.** Someone adds a gauge between two commits of an import. A program passes the import's first and last commit to `Branch.revert`, and the gauge is gone too.

**Cause.** The check is in the command, and not in the nodes. It also needs the log and the import's marks, so it misses ranges beyond retention and imports of earlier releases.

**No fix was tried yet.** The nodes would have to check, and the request and both clients would need a way to ask for the whole range.

**Test.** `ImportBesideOthersTest.aClientThatUndoesAnImportSparesOtherCommits` is expected to fail.
