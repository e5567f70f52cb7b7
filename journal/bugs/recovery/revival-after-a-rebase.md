# A revival whose survivor had missed a rebase lost all of the branch's commits

**Who found it.** A model, testing independently.

**How it showed.** One replica was down while a fork was rebased, and the other two were then lost. After `revive --accept-branch` the fork was only its parent. Left in quarantine, its kept stamp expired a retention later.

**Cause.** The new branch has all earlier work as one merge. The catalog kept the swap, and the shard lost that merge. The kept stamp lay before the rebase, so it was read on the replaced branch, but pinned on the new one.

**Fix.** `KeptStamps` takes a rebase back if the new branch's shards are not whole up to its merge. The replaced branch gets the name again, with its present owner, writers, time to live and retention. This repeats for several rebases in a row.

A rebase stays if only the parent lost something below the new fork point, since the branch's own commits are all there. Its kept stamp is then pinned on the replaced branch, which stays stored as it would for a tag. Accepting a name frees its whole line.

**Cost.** What other shards still hold of commits after a lost rebase goes with it, and so do tags of stamps after it. All of that lies above the kept stamp. A fork made after the lost rebase has no whole stamp. No format changes.

**Other ways, and wrong guesses.** Refusing `--accept-branch` for such a branch would be safe too, but `'*'` would fail, and users would have to move to another name. Taking back every rebase above the kept stamp was the first plan. It would drop commits on shards that lost nothing.

**Test.** `KeptStampTest.aSurvivorThatMissedRebasesStillHasTheBranchsCommits` and `aBranchThatWasRebasedOntoLostCommitsKeepsItsStateOfBefore`, and `RebaseTwinsTest`.
