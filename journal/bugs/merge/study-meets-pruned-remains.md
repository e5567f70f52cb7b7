# A partner's study met a deletion that nobody made

**Found by** the model that wrote `RoundTripTest`, on one seed.

**How it showed.** A study linked a dam that `main` had collected since their base. The merge reported that `main` had deleted it. `--prefer source` then brought back the dam, but not its turbine.

**Cause.** Remains stayed only for what the source itself could read. A partner can fork more than that: a superseded stamp within its own retention, a tag, or the mirror of a scenario that the source has deleted.
And a merge doubted an absence only in its source. In the target it was always a deletion.

**Fix.** A sync that releases a pin moves it to `Pins.ABROAD` if the partner still has that stamp. Pruning keeps only remains for these. They go at the first sync after the partner has dropped the stamp.
Files and a forgotten partner tell the source nothing, so there the evidence can still go. The conflict then says `deleted or collected`, and preferring the source brings back what the entity leads to.

**Cost.** A catalog row for each such snapshot, and the remains of what was collected since, for as long as the partner has the snapshot.

**Other ways.** Full pins would keep every replaced version too, for as long as a partner deletes no mirror. One stamp for each partner would keep all later garbage. A lasting mark for each collected entity would say
who removed it, but not what the target had changed before, so the merge would drop that silently.

A merge does not yet trust these rows. An entity that a *user* deleted over a retention ago is still `deleted or collected` against such a base. A node of an earlier build would prune in spite of the rows, and trust would then delete live entities.

**Test.** `LateStudyTest`. `RoundTripTest` no longer excuses the conflict.
