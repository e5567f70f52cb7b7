# Reverting an import by tags beyond retention undid others' commits

**Found by** a model, reading the code.

**How it showed.** An import's two stamps were tagged, and another commit lay between its commits. Within retention the revert was refused. Beyond it, the same revert succeeded and undid that commit too.

**Cause.** [The check](clients-undo-other-commits.md) reads the log, which tags do not keep.

**Fix.** A tag reads the log when it is made. If the last commit up to its stamp is an import's, it stores the last other commit during that import. A revert that finds no log asks the tags at its end. A tag at another tag's stamp copies the field, and backups carry it. If the log cannot be read within 5 s, or has lost the import's beginning, the tag is made all the same and stores that nothing is known, which the revert refuses too.

**What failed.** Refusing every range that the log no longer covers. That broke the reverts between old tags which 0.4.0 promises, and its clients have no `--all`. Storing only that a tag ends an import would have been cheaper, but would have refused the common script that tags, imports alone, and tags again.

**Cost.** Making a tag reads one commit of the log, and after an import all of that import's. `Pin` and `Manifest.Pin` have a new field, which waits for `upgrade finish`.

**Tags that knew nothing** still undid their range whole: those from before that upgrade, and those made when the import had left the log. Both stored 0, as did a tag that had seen no other commit. Such a tag now stores 1, which lies below every range and so means the same to 0.4.1. With 0 the revert is refused, unless the log covers its range.
So reverts between tags of earlier releases need `--all` once they are past retention. A node of 0.4.0 still checks nothing, and no later release can change that.

**Test.** `ImportRangeTest.soItIsOnceOnlyTagsKeepIt`, and the three after it.
