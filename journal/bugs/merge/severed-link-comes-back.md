# A collected link came back, and led to a new entity

**Found by** a model, reading the code, and reproduced by another.

**How it showed.** `main` collected a dam that linked to a gauge, deleted the gauge, and made another under its id. Merging a fork that had adopted the dam linked it to the new gauge. Merging the other way did so too.

**Cause.** A deletion leaves the remains of incoming links, and [`SeveredLinks`](collected-link-hides-conflict.md) was asked only about links that the source had changed.

**Fix.** `Severances` also asks about each link that comes back with its entity, and each that the source has collected while the target has it. Such a link is a `link` conflict, which the preference settles.

**Ways not taken.** Dropping the link without a word is what a history without collection gives. But a far end that was only retyped, and has none of its old records left, looks the same, and its link would be lost.
The header's older versions would tell the two apart only until they are pruned.

**Still open.** The first version reported a conflict whatever the far end's type, and a twin history then met one that its twin lacked. So a far end of another type passes for retyped, and its link still comes back.
Telling the two apart needs a stored mark of the deletion. `norDoesOneWhoseNewFarEndHasAnotherType` is marked as expected to fail.

**Cost.** A far end that was retyped, retyped back and emptied is a needless conflict. A merge that meets remains reads the source's changes once more.

**Test.** `ReplaysOverRemainsTest.revivedLinkDoesNotSilentlyLeadToANewEntity` and `norDoesOneThatTheTargetStillHas`.
