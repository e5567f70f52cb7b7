# Undoing an import undid other users' commits

**Found by** a model, testing independently.

**How it showed.** One user imported while another added gauges. `revert BEFORE..STAMP`, with the stamps that the import printed, removed the gauges too and exited with 0.

**Cause.** The two stamps were merely the times at which the command began and ended. Nothing said which commits were the import's.

**Fix.** Each commit of an import is marked with the stamp at which the import began to write, and `stamp` is now that of its last commit. So `revert` knows an import's range by one look-up. It then reads the log,
and stops and lists any commit without that mark. `--all` undoes the range whole. An import that wrote nothing reports an empty range. In a fork, the log of the branch that made the commits is read; if none has them, the revert is refused.

**Weighed and dropped.**

- Telling the commits apart by author and message is a guess, and fails for two imports of one user.
- Refusing every range with several authors would break the reverts that users mean.
- A visible mark would change the text of `-m`, which programs compare. A new stored field would have to wait for the end of an upgrade. So the mark is stored at the end of the message, and the log splits it off as `import_began`.
- Undoing only the import's commits takes a merge for each stretch between other commits, and could stop halfway.

**A wrong guess.** The first test had the other user commit while the import planned. After the fix that commit lay before the range, and the revert rightly succeeded. The test now commits between two commits of the import.

**Cost.** A node of 0.4.0 shows the mark in the log. The check has since [moved into the nodes](clients-undo-other-commits.md), which also covers clients and unmarked imports.

**Test.** `ImportBesideOthersTest`: `undoingAnImportStopsAtOtherCommits`, `undoingAnImportThatWroteNothingChangesNothing` and `aRangeOfTheUsersOwnIsUndoneWhole`.
