# A collected link came back, and led to a new entity

**Found by** a model, reading the code, and reproduced by another.

**How it showed.** `main` collected a dam that linked to a gauge, deleted the gauge, and made another under its id. Merging a fork that had adopted the dam linked it to the new gauge. Merging the other way did so too.

**Cause.** A deletion leaves the remains of incoming links, and [`SeveredLinks`](collected-link-hides-conflict.md) was asked only about links that the source had changed.

**Fix.** `CollectedLinkConflicts` also asks about each link that comes back with its entity, and each that the source has collected while the target has it. Such a link is a `link` conflict, which the preference settles.

**What failed.** I first inferred the deletion as `SeveredLinks` does, from a new header with no older record beside it. A twin history met a false conflict on a far end that was only retyped.
Sparing far ends of another type was not enough, as a second history showed. The conflict now takes proof: a tombstone among the header's versions, later than the sweep.

**The tombstone was not enough.** Pruning removes it after a retention, and a backup leaves it out, so the link then came back as before. It also stayed after the deletion was undone, and made a false conflict.
A user's deletion now leaves [a lasting mark](deleted-remains-pass-for-pruned.md) if collected links lead to the entity, and a revert or reset takes it away. The mark overrules `SeveredLinks`: in a backup, a link that was removed and made again keeps its old stamp, which seemed to prove that nothing was deleted.
Removing the links' remains in the deletion itself would be simpler, but a hub may have any number of them.

**Cost.** A merge that meets remains reads the source's changes once more. A commit that deletes makes one more read for each 1,024 entities. Deletions from before cluster version 2 have no mark, and once their tombstones are pruned nothing stored tells of them.

**Test.** `ReplaysOverRemainsTest.revivedLinkDoesNotSilentlyLeadToANewEntity` and the four after it.
