# With a cold copy from before the upgrade, a rescue merged as no change

**Found by** a model, testing independently. The merge exited with 0, and `main` lacked the commits.

**Cause.** The record of what was sent begins at the upgrade, which such a copy goes through again. The lost stamp lay before that, so nothing denied it.

**Fix.** At home, a copy of an own snapshot also counts as lost if it lies in a pause, or after the last plan, and no pin or record vouches for it.

**Cost.** A study of a partner that 0.2.0 had forgotten can be taken for lost. It then merges from the branch's own snapshot, and is refused once that is past retention.

**Still open.** The partner is not told of such a range, so there a merge of the mirror into the rescue fork silently undoes a rescued edit of a prop. A rescued entity gives a conflict. The source cannot call the range certain, since 0.2.0 may have synced in it without any loss.
A take-over could carry the range of the very mirror that it replaces. That was not tried.

**Test.** `AfterRecoveryTest.commitsThatACopyFromBeforeTheUpgradeLacksComeHome`. `…AreNotMergedAwayOnThePartner` is marked as expected to fail.
