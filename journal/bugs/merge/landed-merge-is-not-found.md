# A large merge that had landed ended in `NotFound`

**Found by** a model, testing independently, on b2a09857.

**How it showed.** The target was deleted between the merge's decision and the client's next poll. The client was told `NotFound`, which means that nothing was committed, though forks of the target held the merge.

**Cause.** Each poll looked up the live target before it looked for the request's job or ending.

**Fix.** A request that has a job or an ending is answered by that, also when its target is gone.

**Cost.** None.

**Test.** `TrueReportsTest.aLargeMergeReportsItsStampAfterItsTargetIsDeleted`.
