# Merges trusted marks that release 0.4.0 did not write

**Found by** a model, reading the code.

| How it showed | Cause | Now |
| --- | --- | --- |
| A second fork's new entity overwrote the first one's | Release 0.4.0 marked a new entity that it merged under a collected id as the old one | An `entity` conflict, if the sides differ |
| A collected link led to an entity that was made anew | The deletion left no mark, and its tombstone was pruned | A `link` conflict |
| A collected link stayed away after its far end's deletion was undone | Only a changed mark made the merge look for such links | It also looks where a header comes or goes, and gives the link back |

**The missing fact** was from when on the marks can be trusted. A cluster that was founded at version 2 or later has always had them: its version's row is as old as its id's. For any other, `upgrade finish` to 0.5.0 stores its stamp, and until then all is doubted.
`Descent` carries the stamp to mirrors and restored branches, as it does `remains_since`. A copy from an earlier release says nothing, and is doubted up to its last stamp.

The rules ask for the date of the sweep, and not of the mark. A merge copies a wrong mark with a new stamp, but the sweep came before it in any case.

**What was weighed.** Doubting always needs no stamp. But a far end that was only given another type looks just like one that was made anew, and new clusters would pay with that conflict for good. The true stamp of the upgrade to 0.4.1 would be better than that of 0.5.0, but nothing stored it.

**What failed.** I first kept the rule that a record from before the sweep proves the far end to be the same. After a restore it proves nothing: a link that was made again repeats the version before it, so the backup has the old stamp.

**Cost.** False conflicts over what was collected before that stamp, in the first two cases. Sides that parted before it take one more pass over the source's changes, and a read of the incoming links of each entity that it has made or deleted.

**A mark that travels.** Only the layers of the merge's own snapshots are asked. So a wrong mark that a merge had carried from an old partner's mirror into a new cluster's branch was trusted there, and a second fork's entity overwrote the first without a conflict. A model that tested the fix staged it.
Such a merge now leaves a second mark on the entity, `Rebirth.doubt`, which merges, picks and rebases hand on. Raising the stamp of the whole target was weighed: one study from an old partner would then have brought false conflicts over all that `main` had ever collected.
It costs one more read for each batch of entities that a merge brings back.

**Test.** `ReplaysOverRemainsTest`, the three with `Upgrade` in their names. Each runs before the upgrade, after it, and after a restore. `soDoesOneThatWasMergedOnAnOldPartner` has the mark that travels.
