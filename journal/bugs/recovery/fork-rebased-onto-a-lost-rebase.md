# A revival left a rebased fork without its parent's work

**Who found it.** A model, testing independently.

**How it showed.** A branch and then its fork were rebased. A revival lost the first rebase and took it back. The fork, on a healthy shard, got no kept stamp, and lacked the parent's work once accepted. Rebasing it was refused, as if the parent had been deleted.

**Cause.** [A rebase was taken back](revival-after-a-rebase.md) only if its own merge was lost, and not if it inherited a lost one. Also, a fork's live parent was looked up by name, and a branch that is taken back loses its name.

**Fix.** A rebase is also taken back if it rests on an ancestor's lost merge, and an earlier branch of its line does not. Where the parent was taken back, `Rebases.liveParent` finds the live one by its line.

**Cost.** The fork's commits and tags after its rebase are dropped, although their shard lost nothing. They lie above the kept stamp. Describing a fork whose parent was taken back goes through all live branches. No format changes.

**Other ways, and wrong guesses.** The first plan took back every rebase that inherits a lost merge. A fork made after the lost rebase has no whole state to return to, so it would only have lost commits. It stays as it is, and a new rebase brings it the parent's work.

**Test.** `KeptStampTest.aRebaseOntoALostRebaseIsTakenBackToo` and `aForkOfALostRebaseKeepsItsCommitsAndItsParent`.
