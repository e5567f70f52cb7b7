# A rebase held the writers of a large branch for a whole merge

**Found by** the model that fixed [the double merge](rebase-merges-twice.md), as that fix's cost. **One case is still open.**

**How it showed.** A branch of over 2,000 changes was rebased while a writer set a prop that the parent had changed. Its commits then waited for a whole merge.

**Cause.** The merge of the late commits has the wrong base for what the parent has changed too. One such commit made the rebase freeze the branch and begin again.

**Fix.** `LateBranchProps` decides those props from the true base, and corrects the list of conflicts. If the late merge has left another value, as after a change back to the base, the result is spoilt. A first version wrote its own value instead, and [lost commits](rebase-corrects-from-the-wrong-base.md).
It declines if a link may follow the prop: either side has changed the entity's header or links, or the parent a link that bears its id. It also predicts the late merge's conflicts, and any other one spoils the result.

After any other commit that spoils it, the branch is first merged anew without a freeze. So a single such commit holds nobody, and nor does one that makes a conflict which stops the rebase.

**Cost.** Writers who spoil every merge now cause three merges and two dropped drafts, where it was two and one. A rebase with late commits holds a filter of 360 kB.

**Still open.** Those writers wait for the third merge. Links and entities cannot be decided one by one, since routes and reachability depend on links anywhere. Contents could be, but were left with them.

**Test.** `RebaseBesideWritersTest.soDoThoseWhoWriteWhatTheParentHasChanged`, `soDoTheyAfterOneCommitThatHasItMergedAnew` and `anyPropsThatALargeBranchGetsMeanwhileGiveWhatOneMergeWould`. `soDoThoseWhoKeepWritingAContentThatTheParentHasChanged` is marked as expected to fail.
