# After a rebase, a deletion was reported as "deleted or collected"

**How it showed.** `MergeTwinsTest` met a conflict that its twin had not. A partner forks the mirror of `wet`, `wet` is rebased, and the partner's fork is merged into both `wet` and `main`. A retention later, an entity that `wet` has deleted stops the merge of `wet` into `main`. Nothing is lost, and `--prefer source` deletes it.

**Cause.** That merge's base rests on the old fork point of `wet`. No live branch holds it any more, so the merge cannot know that pruning has spared the remains since then.

**Fix, in part.** If the old branch stays stored for its tags, its fork point is held, and merges now count that.
Without a tag the conflict remains. Trusting every tombstone in a fork's own layer would end it, but pruning also leaves bare tombstones as traces of commits, and a wrong guess would delete in silence.

**Test.** `RebaseTest.aDeletionMergesThoughThePartnerHasForkedATaggedBranchBeforeItsRebase`, and the known issue `soDoesItIfThatHadNoTag`.

**Seen again.** At 2c0f12d4, seed 1045 of `MergeTwinsTest.withResets` meets it in a later rebase of the same branch. Two conflicts that the twin has too say `deleted or collected` instead of `deleted`.
Replaying the history's recorded choices fails at the same step, and passes with a tag before each rebase.
