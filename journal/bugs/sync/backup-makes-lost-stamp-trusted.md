# A backup made a lost stamp trusted again

**Found by** a model, testing independently on real processes. The fork at the lost stamp was found by the model that fixed it, by reading.

**How it showed.** After a return to a cold copy, home backed up a fork of the rescued study. The rescue's merge then left the lost commits out, and a plain sync left the mirror wrong. A tag at the lost stamp did that to the sync too.

**Cause.** A snapshot was known by its stamp alone, and counted as this history's if any plan had stopped there. But a backup stops on copies of the lost history too, and a tag or a fork may name any past stamp.

**Fix.** Each stop travels with the stamp of the plan in which it left the cluster that made it (`SentStamp`), and copies keep and hand on that stamp. Users cannot choose a plan's stamp, so two histories never share one.
A snapshot is lost if its plan is not of this history, and it is later than the last plan that both had. Planning, merges and the partner's choice of a copy to build on all go by that.

Copies from earlier releases have no such stamp. A mirror's last stamp is its own plan, and the others are judged by the record of stops as before. That record now leaves out the stops of copies, and a backup's tags and bases that lie in a pause.
Leaving out a backup's fork points too was wrong: a study of a scenario that only a backup had sent passed for lost, and was refused once that scenario was gone.
The plan's stamp also ends the same false refusal for a fork point from before the first sync that has left the record.

**Cost.** About 22 bytes for each stop in each chunk, and 10 for each stamp of a copy in the catalog. The fields are new, and the formats the same. A fork point from an earlier release that lies in a pause is no longer built on once it has left the record,
so another fork of it travels as a difference. Left over is a fork point that an earlier release sent from a lost history, and at which this history forks again and syncs, before the partner has heard of the loss.

**Other ways, none built.**

- Keeping stops by branch does nothing for a tag or a fork.
- Doubting every stop in a pause doubts all forks made before a cluster's first sync.
- Doubting only the time in which the cluster was down needs that time, and heartbeats give it only to some seconds.
- One plan for each copy will not do, since a take-over brings a mirror up to date in place, and that layer then has stamps of both histories.

**Test.** `LostStampTest`.

**Since then** [timelines](../../design/timelines.md) decide which snapshots are lost, in place of the record of plans.
