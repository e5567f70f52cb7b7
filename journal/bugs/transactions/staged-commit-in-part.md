# A large delete or sweep was applied in part

**Found by.** A model, testing independently.

**How it showed.** While a shard waited to split, a retried large delete left 13,620 links dangling, and a large sweep removed entities that had just been revived.

**Cause.** Whether a commit closes a stage was decided before a wait, by whether it was the layer's first to try. A second attempt was not, and so passed as an ordinary commit, without the check that its stage was open.

**Fix.** Every commit that names a stage is checked for it, in the step that stamps it. The other checks of `ShardLeader` were read for the same mistake: all are in `obstacle`, which runs again after each wait. From that step on only the erasing of its layer can end the stage.

**Cost.** None.

**Tests.** `LargeDeletesTest.aSecondAttemptWhoseStageHasEndedIsNotAppliedInPart`.
