# A merge from a mirror missed a base, and undid a change

**Found by** `MergeTwinsTest`, once its histories were more varied: on one of 200 seeds the twin had a second base.

**Cause.** A fork's copy may stand on a later stamp of its parent than the fork point, and then stores only what differs from that. If both had merged the same snapshot, the fork's marker lay in
the parent's layer. `Ancestry.beyond` reads only what the target does not hold yet, and so passed over it.

**Fix.** It also reads the markers that lower layers have above the true fork point.

**Cost.** More markers are read for such copies.

**What failed.** Four shorter histories did not show it, since their copies had a stop at the fork point.

**Test.** `MergeBaseKeepingTest.copyThatStandsOnALaterParentHoldsWhatBothHaveMerged`.
