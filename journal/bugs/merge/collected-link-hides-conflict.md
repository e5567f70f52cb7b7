# A change to a collected link was dropped without a conflict

**Found by** a model, testing independently.

**How it showed.** `main` collected a dam, and a user there deleted the gauge that it had linked to. A fork adopted the dam and changed that link. The merge reported nothing, and brought the dam back without the link.

**Cause.** A deletion leaves the remains of incoming links. The target so seemed to have the link unchanged and took the fork's value, which `Revival` then removed for lack of its far end.
The twin histories never delete an entity that garbage links to, and so missed it.

**Fix.** Where the source has written a link, the target counts as lacking it if it lacks the far end.

**Cost.** One look-up for each link that the source has written and the target has too.

**Left.** If the user has made the far end again, the remains still count, and the fork's link arrives with no conflict. That drops no change of the fork's. It was read, and not tested.

**Test.** `MergeCollectionTest.changeToACollectedLink…`.
