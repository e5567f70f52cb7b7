# Two kinds of merge differ after a restore

Found by the model that wrote `RoundTripTest`. The false conflicts over garbage below were closed when [remains got the name of their sweep](../../design/named-sweeps.md). That entry has the one case that is still open. The steps before it are told here.

**Old remains.** An id was collected, and its remains were pruned between two backups of a chain. Later both sides created that id again. The restored cluster still had the remains, took them for the base, and
missed a conflict. The cause was in the merge: see [ids that are used again](reused-ids-in-merges.md).

**Bases that nothing pins.** A partner's study has merged a scenario, which was then deleted unmerged. The base is the scenario's fork
point, which the original has for one more retention, or for as long as some mirror has it. No backup holds it, so the restored cluster
refused the merge. A study's sync now [carries its bases](base-of-a-third-branch-is-not-synced.md). With the allowance for such refusals taken out, 2 of the round trip's 24 seeds still fail.
One needs the fork point of a fork that travelled as a difference. I did not trace the other, seed 5.

**What the round trip allows.** It compares all merges, also after increments of histories with garbage. With the exclusions simply removed, 9 of 600 seeds differed. Those that I traced were of two kinds, in which the heir has a conflict more:

- It has garbage that the original has pruned, and that conflicts as it did there before. An increment holds only changes, and pruning is none.
- The base is a copy of one of its own snapshots that no backup held. It cannot tell who removed an entity since, and says `deleted or collected`. The original says the same once its horizon has passed that stamp.

The test allows these. It once allowed the heir a conflict fewer too, where the original reported [a deletion that nobody made](study-meets-pruned-remains.md). It also allows a refusal for a missing base where a mirror takes part.

**Garbage that a study merged.** One of 1,000 fresh seeds had a `type` conflict in the original alone. The study had merged a collected entity's remains from its mirror, the original had pruned them from the base, and then used the id again.
`garbageThatAStudyMergedFromAMirrorConflictsWithNoNewEntity` stages that. It failed before syncs carried bases and pruning spared more for partners, and passes since. I did not find out which of the two cured it.

**Where the study merged a scenario** it stayed, as seed 840028 showed, one of another 1,000. The base is then read from the original's own layers, which lack the remains, so both sides seemed to have made the id.
A merge gives the remains that it hands on its own stamp, so they no longer show that their sweep lay in the common past. But they must come from there if the other side holds every snapshot that this side has merged.
`PrunableRemains` now leaves them out in that case, if no base has the id and the other side has it live. That costs a look-up of each such header on both sides, and for a disputed id a read of one side's markers.
A limited merge leaves no marker, so garbage that one brought from a third branch passes for common too, and conflicts with no new entity.

**A study that has also merged a branch that the other side lacks** was left by that rule. The remains may then be that branch's own entity, which is a true conflict. It is a conflict too many otherwise, and loses nothing.
`norDoesItIfTheStudyHasMergedAnotherStudyToo` shows it. These ways out were weighed:

- Ignoring all handed-on remains under a new entity would silently take two entities for one, once the third branch's live copy is merged.
- Having `main` keep the remains that it has sent would keep all of its garbage for as long as any partner has an older study.
- Remains could name their sweep's branch and stamp, but that is a new format for folders and sync files.

The second was built first, as `Studies`, and [was widened later](scenario-seems-to-delete-a-reused-id.md). On one cluster the same history never went wrong, because an older branch that has merged keeps the remains. A source does not hear of a partner's merges, so it takes each partner for one such branch: as old as
its oldest pin, and merging whenever it is synced. Backups do not count, and nor do the snapshots that a partner merely still has, since one tag there would then keep all later garbage.

**Cost.** A synced `main` keeps the remains of its garbage, content too, for as long as the partner has an older study or the mirror of an older scenario that still exists. The partner's mirror kept them already.

**That left** the way back: a study inherits the remains from its mirror, and a scenario at home that is older than the sweep merges it, after `main` has pruned them. `garbageThatAnOldScenarioMerged…` stages it.
To close it, `main` would have to keep all that `KeptRemains` tells its mirror to keep. Any old fork or tag would then hold all garbage of a synced `main` for good. I judged that worse than a conflict that loses nothing.
Recording which merge handed remains on would not do, since they can pass through a third branch.

**An id that both used again, and one deleted.** Seed 3300098, one of 150 fresh ones, had a conflict in the original alone. An entity was collected before the sides parted, both made the id again, and the target then deleted its entity.
While the base had the remains and the target its tombstone, the tombstone passed for the removal of the old entity, which the source had changed. Once either was pruned, the source's entity was simply new.

A tombstone does not say which entity it removed, but the other side's header says whether that matters. If a user *created* that entity, no deletion on this side can have been of it, and `PrunableRemains` leaves the remains out. A `put` is an update of
the old entity, and a revived entity is the old one, so those still conflict, as they would without collection. It costs one more look-up for each such id.

**That left** the case in which each side has merged a branch that the other lacks. Release 0.3.0 left no mark on what it revived, so both may then have had the old entity back, and to ignore the remains would drop its deletion silently.
`createdEntityMakesNoConflictEither…` stages it. A sweep with a name is later than that release, so the guard is gone.

**A put on a partner's remains.** In seed 5200500 a study had put an id on remains that its mirror still had, and `main` had created it anew. The put's *former header* counted while the base lacked the remains, and not while it had them.
So the original merged the old type and props, and the restored cluster did not. The former header now has the sweep's name, and goes with its remains.

**Garbage from a limited merge** passed for common, as feared above: a test showed that its conflict with a new entity was missed. It names a sweep that the other side lacks, and so counts now.

**Tests.** `RoundTripTest`, `RestoredMergesTest` and `NamedSweepsTest`.
