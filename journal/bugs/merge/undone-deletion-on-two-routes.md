# An undone deletion still lost a collected link on other routes

**Found by** a model, testing independently.

**How it showed.** Three of 34 histories differed from a twin without collection. A study deletes the far end of a link that it has collected, and is merged into a branch that keeps the link. The link stayed lost if the undo arrived only through a third branch, or if the keeper was merged back before the undo.
Random histories around one such link then showed many more routes: 22 of 150 differed. The shortest is to delete, merge the keeper in, and revert.

**Cause.** A deletion leaves the remains of incoming links as they are, and merges went on seeing those links. So a side had a link to an entity that it lacked. The deletion removed nothing, and its undoing added nothing.
[Two](undone-deletion-loses-collected-links.md) [patches](severed-link-comes-back.md) made up for that after the three-way decision, each for the routes that had been reported.

**Fix.** The reader of a side decides it: a collected link is there only if its far end has not been deleted since (`LinkFate`). Its records may then be the same in a base and a source though only one has the link, so `SeveredChanges` adds those differences, wherever a deletion's mark has changed.
From there on they are ordinary changes, for merges, picks, reverts and rebases alike. Both patches are gone. The conflict over a far end that was made anew stays.

**What failed.** Each of these was found by the random histories, and cut down step by step.

- A severed link's remains stayed when its source came back or was deleted, and later passed for a former link, which counts as unchanged. They now get a tombstone then.
- That clearing also hit remains which the same merge had just written.
- A reset put severed remains back with a new stamp, later than the deletion. It now writes a tombstone for them.
- A large merge missed the mark where a page ended inside its entity.
- Links of an earlier entity of the same id got the conflict too, until the four fates were told apart.

**Cost.** A merge looks up the far end and its mark for each collected link that it reads. Reverting the deletion of a hub with 12,000 collected links took 87 s on a loaded machine, where 0.4.0 ignored them and took 0.06 s. One stack sample was in the search for route conflicts.
A deletion from before cluster version 2 has no mark, so undoing it still gives back nothing.

**Test.** `StoriesTest.collectedLinkGoesAndComesWithItsFarEnd`, and `ReplaysOverRemainsTest.soItDoesWhereTheUndoComesByAnotherRoute`.

**Tried against the cost at a hub, and taken back.** A merge remembered which remains it ignores. A restored cluster's merge then counted other changes than its original's, in seed 8 of `RoundTripTest`.
