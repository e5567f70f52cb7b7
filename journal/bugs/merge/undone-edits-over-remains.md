# What was undone under a collected id swayed later merges

**Found by** a model, testing independently. The first two came with [an earlier fix](remains-pass-for-live-records.md), and were in no release.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A study put a collected dam again, set its height, and reverted that. The next merge took the height from `main`'s dam. Content and links went the same way | The undoing wrote a removal where there had been remains | It puts the remains back |
| After a creation, its revert, and the revert of that, a merge overwrote another new entity of that id | The second revert, or a reset, marked the entity as the old one | It is new if its header is later than the sweep |
| A creation was merged and then undone. The next merge gave the target's entity the long collected one's values | The remains that were put back read as a change from new to old | The undoing leaves the [mark of a deletion](deleted-remains-pass-for-pruned.md) beside them. Against a base that has the new entity, they then count for nothing |

**Links need more.** The tombstone was there for a target that had merged the link in between, and must lose it again. A target that has had the old link all along must keep it. So the remains that an undoing puts back carry the stamp of the earlier ones,
and `FormerLinks` removes the link only where the base and the target both got it after that stamp. Comparing stamps without that flag would remove an old link that merely reached the base late, through a merge.

**What failed.** I first dated a sweep by the stamp of its remains. A revert writes those again, so the new entity seemed the older. The name of the sweep keeps its stamp.

A model that tested the fix then showed that stamps are not enough. A branch that had kept the old link wrote it again after the sweep, was merged, and so became the base. It then lost the link.
The base must now be one of the source's own snapshots, or have the sweep in its past, and the link's entity must be later than the sweep too. Otherwise the link stays, even if it is the one that was undone.

**Cost.** A look-up of the mark for each collected entity that a merge reads. A link's remains can have a name, which release 0.4.0 reads and ignores.

**Test.** `UndoneEditsOverRemainsTest`.
