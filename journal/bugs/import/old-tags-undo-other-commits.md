# Reverting an import by tags beyond retention undid others' commits

**Found by** a model, reading the code.

**How it showed.** An import's two stamps were tagged, and another commit lay between its commits. Within retention the revert was refused. Beyond it, the same revert succeeded and undid that commit too.

**Cause.** [The check](clients-undo-other-commits.md) reads the log, which tags do not keep.

**Fix.** A tag reads the log when it is made. If the last commit up to its stamp is an import's, it stores the last other commit during that import. A revert that finds no log asks the tags at its end. A tag at another tag's stamp copies the field, and backups carry it. If the log cannot be read within 5 s, or has lost the import's beginning, the tag is made all the same and stores that nothing is known, which the revert refuses too.

**What failed.** Refusing every range that the log no longer covers. That broke the reverts between old tags which 0.4.0 promises, and its clients have no `--all`. Storing only that a tag ends an import would have been cheaper, but would have refused the common script that tags, imports alone, and tags again.

**Cost.** Making a tag reads one commit of the log, and after an import all of that import's. `Pin` and `Manifest.Pin` have a new field, which waits for `upgrade finish`. Tags from before that lack it, and their range is undone whole, as it was in 0.4.0.

**Test.** `ImportRangeTest.soItIsOnceOnlyTagsKeepIt`, and the two after it.
