# With a cold copy from before the upgrade, a rescue merged as no change

**Found by** a model, testing independently. The merge exited with 0, and `main` lacked the commits.

**Cause.** The record of what was sent begins at the upgrade, which such a copy goes through again. The lost stamp lay before that, so nothing denied it.

**Fix.** At home, a copy of an own snapshot also counts as lost if it lies in a pause, or after the last plan, and no pin or record vouches for it.

**Cost.** A study of a partner that 0.2.0 had forgotten can be taken for lost. It then merges from the branch's own snapshot, and is refused once that is past retention.

**On the partner.** It was not told of such a range, so there a merge of the mirror into the rescue fork silently undid a rescued edit of a prop. The source cannot call the range certain:
0.2.0 may have synced a scenario in it, whose pins went when it was erased. But a branch that still exists would have a pin from any such sync. So that branch's runs name the range (`Run.unrecorded`),
and the partner takes it for lost if a mirror that was sent in it is, or stands on, a copy of that branch (`LossReports`).

A take-over that carries the range of the mirror which it replaces would not do. Files do not know the mirror, and a scenario's sync needs no take-over.

**Cost there.** A partner that was forgotten before the upgrade, and whose last sync was later than every other sync, export and backup, cannot be told from one that has lost commits. It refuses merges between the
mirror and its older studies until they have been merged home.

**Tests.** In `AfterRecoveryTest`: `commitsThatACopyFromBeforeTheUpgradeLacksComeHome`, `…AreNotMergedAwayOnThePartner`, `partnerLearnsOfALossFromBeforeTheUpgradeByAnyRunOfTheBranch`,
and `upgradeLosesNeitherADeletedScenarioNorAForkPointThatIsSentLater` for the other side.

**Since then** [timelines](../../design/timelines.md) decide which snapshots are lost, in place of the record of plans.
