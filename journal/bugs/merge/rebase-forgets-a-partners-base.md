# After a rebase, a deletion was reported as "deleted or collected"

**How it showed.** `MergeTwinsTest` met a conflict that its twin had not. A partner forks the mirror of `wet`, `wet` is rebased, and the partner's fork is merged into both `wet` and `main`. A retention later, an entity that `wet` has deleted stops the merge of `wet` into `main`. Nothing is lost, and `--prefer source` deletes it.

**Cause.** That merge's base rests on the old fork point of `wet`. No live branch holds it any more, so the merge cannot know that pruning has spared the remains since then.

**First fix.** If the old branch stays stored for its tags, its fork point is held, and merges count that. Without a tag the conflict remained, for fear that a tombstone might be one of the traces that pruning leaves.

**Fix.** That fear was a wrong guess: traces have a key of their own, and pruning never turns remains into a tombstone. Only a sync or backup writes one for what its source has pruned.
So a header's tombstone counts as a user's, however old, if it is later than all that the side has from a mirror or a restore. This costs nothing.
Where the tombstone itself has been pruned, or came with a copy, [the doubt remains](deleted-or-collected.md).

**Test.** `RebaseTest.aDeletionMergesThoughThePartnerHasForkedATaggedBranchBeforeItsRebase` and `soDoesItIfThatHadNoTag`.

**Seen again.** At 2c0f12d4, seed 1045 of `MergeTwinsTest.withResets` meets it in a later rebase of the same branch. Two conflicts that the twin has too say `deleted or collected` instead of `deleted`.
Replaying the history's recorded choices fails at the same step, and passes with a tag before each rebase.
