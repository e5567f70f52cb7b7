# A change to a collected link was dropped without a conflict

**Found by** a model, testing independently.

**How it showed.** `main` collected a dam, and a user there deleted the gauge that it had linked to. A fork adopted the dam and changed that link. The merge reported nothing, and brought the dam back without the link.

**Cause.** A deletion leaves the remains of incoming links. The target so seemed to have the link unchanged and took the fork's value, which `Resurrection` then removed for lack of its far end.
The twin histories never delete an entity that garbage links to, and so missed it.

**Fix.** Where the source has written a link, the target counts as lacking it if it lacks the far end.

**Cost.** One look-up for each link that the source has written and the target has too.

**Where the far end was made again,** the remains still counted, and the fork's link arrived at the new entity with no conflict. A deletion removes every record of its entity. So `SeveredLinks` takes the far end for another one if its header is newer
than the sweep, none of its records is older, and it has no mark of a return. That errs towards a conflict if the entity was only retyped and has lost all its old links and props. Having the deletion remove the links' remains would be exact,
but would cost every deletion a read, and a hub's any number of writes. A link that the fork has not changed still comes back with its source.

**A false conflict from that.** `MergeIdentitiesTest` later met a fork that made such a link again, and conflicted with a parent that had not changed. The far end had been made again before they parted. A link that is severed in every base too is no longer taken for the target's removal.
The test is `ReplaysOverRemainsTest.linkThatIsMadeAgainDoesNotConflictWithAnUnchangedParent`.

**Test.** `MergeCollectionTest.changeToACollectedLink…`, and the two after it.
