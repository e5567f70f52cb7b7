# A collected link came back, and led to a new entity

**Found by** a model, reading the code, and reproduced by another.

**How it showed.** `main` collected a dam that linked to a gauge, deleted the gauge, and made another under its id. Merging a fork that had adopted the dam linked it to the new gauge. Merging the other way did so too.

**Cause.** A deletion leaves the remains of incoming links, and [`SeveredLinks`](collected-link-hides-conflict.md) was asked only about links that the source had changed.

**Fix.** `Severances` also asks about each link that comes back with its entity, and each that the source has collected while the target has it. Such a link is a `link` conflict, which the preference settles.

**What failed.** I first inferred the deletion as `SeveredLinks` does, from a new header with no older record beside it. A twin history met a false conflict on a far end that was only retyped.
Sparing far ends of another type was not enough, as a second history showed. The conflict now takes proof: a tombstone among the header's versions, later than the sweep.

**Still open.** Pruning removes that tombstone after a retention, and the link then comes back as before. That needs a lasting mark of the deletion, which was not built. `norDoesOneWhoseFarEndWasMadeAnewLongAgo` is marked as expected to fail.

**Cost.** A merge that meets remains reads the source's changes once more.

**Test.** `ReplaysOverRemainsTest.revivedLinkDoesNotSilentlyLeadToANewEntity` and `norDoesOneThatTheTargetStillHas`.
