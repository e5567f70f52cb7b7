# After a rebase, history named whoever rebased as the author of others' changes

**Who found it.** A model, testing independently.

**How it showed.** One user changed an entity twice on a fork, and the admin rebased it. `history` had one revision by the admin, not marked as folded, with a stamp that `show` did not know.

**Cause.** It replayed the new branch's versions, which the rebase's merge had written.

**Fix.** History replays the new branch down to the rebase, adds what the rebase changed, and goes on in the replaced branch. Once that is gone, the merge counts as one folded revision at the rebase's stamp, without an author.

**Cost.** One more replay for each rebase within retention.

**Other ways, and wrong guesses.** Folding alone would have been true, but it hides revisions that are within retention.

**Test.** `RebasedNameTest.historyKeepsItsRevisionsAndTheirAuthors` and `historyFoldsTheRevisionsOfAReplacedBranchThatIsGone`, and `RebaseTwinsTest`.
