# A client's revert of an import's range undid others' commits within it

**Found by** a model, while fixing [the command](undo-takes-other-commits.md).

**How it showed.** Someone added a gauge between two commits of an import. A program passed the import's first and last commit to `Branch.revert`, and the gauge was gone too.

**Cause.** The check was in the command. It also let pass whatever it could not judge: a range beyond retention, and an import by 0.4.0, whose commits have no marks.

**Fix.** The node checks, where it turns any revert into two snapshots (`ImportRange`), and the command's check is deleted. `revert_all` in the request skips it. A range is refused in three cases:

- Its newest commit is an import's, and something else was committed since that import began. The command had compared both stamps with the reported ones, but a client names the first commit instead, and a user may give a tag.
- It has several authors, and an end that is neither a commit nor a tag. That is all that shows a range which 0.4.0 reported.
- Its newest commit is an import's, and the log no longer has the beginning.

**Weighed and dropped.**

- Refusing every range that has an import anywhere in it would read the whole log of each range, and stop those that users pick from the log on purpose.
- A time cannot be told from a stamp that 0.4.0 reported by its low bits: both usually come from the clock. So a range of times with several authors needs `--all` too.
- The first fix refused every range that the log no longer covers. A tester showed that this broke reverts between old tags, which 0.4.0 promises, and for which its clients have no `--all`. Such a range counts as the user's own again. A tag could store whether it ends an import, but existing and restored tags would lack that.

**Cost.** Whoever tags an import's two stamps, and reverts them beyond retention, still undoes all between them. A revert of several commits reads one or two entries of the log, and all of the range in the first two cases. What the importing user committed during an import by 0.4.0 looks like the import, and is undone with it.

**Test.** `ImportBesideOthersTest.aClientThatUndoesAnImportSparesOtherCommits` and `ImportRangeTest`.
