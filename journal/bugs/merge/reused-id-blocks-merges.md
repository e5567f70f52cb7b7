# A fork of an old tag that drew an erased branch's id could not be merged

**Found by** a model, testing independently. Merges either way were refused, for a base from before the fork was made.

**Cause.** Markers name a branch by its id. They were taken for an earlier branch's only up to the fork point, which for a fork of a tag is older than they are.

**Fix.** Such a fork records a stamp by which its id had been free: an id is not used for five minutes after an erasure. `Ancestry` passes over earlier markers, also where they used to hide the
parent's commits.

**Cost.** One field in the row of a fork of the past. A mirror or a restored copy of such a fork does not have it, so the refusal can still occur there.

**Test.** `MergeBaseKeepingTest.forkOfATagMergesThoughAnErasedBranchHadItsId`.
