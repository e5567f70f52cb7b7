# A revival dropped the commits and tags of a fork whose own shard had lost nothing

**Found by** a model, testing independently. The manual stated it as a limit.

**How it showed.** `study` was rebased onto a rebase of its parent, and then written and tagged. The parent's shard lost that rebase. After `revive` no branch had the commit or the tag.

**Cause.** The new layer lacks the parent's work, so the name rightly goes back to the old one. But the new layer was then deleted.

**Fix.** It stays, quarantined, as `study.taken-back-1`, with its tags and as a line of its own. Only a layer whose shard has no commit as late as its rebase is still deleted, or a revival after a night of rebases would leave thousands of empty branches. For that, an inventory now has the highest stamp in the replica's log.

The same stamp decides what `retire --lost` does. Most of its shards have lost nothing, so it takes a rebase back only if the log ends before it. In doubt the rebase stays, and the kept stamp lies before it.

**Cost.** A branch to look at and delete.

**Test.** `KeptStampTest.aRebaseOntoALostRebaseIsTakenBackToo`, and `OldShardTest.aRebaseThatIsLostIsTakenBack`.
