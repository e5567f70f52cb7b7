# A tag on a fork, at an earlier stamp of its mirror, was lost

Found by a model, testing independently.

**How it showed.** After a retention and another sync the tag could not be read, and every backup of the partner failed.

**Cause.** Pruning followed a pin on a fork to the parent that holds its stamp, but `Retained` did not, so the mirror dropped the stamp from
its list.

**Fix.** `Retained` follows such pins. A view through a fork no longer needs a pinned stamp to be on the mirror's list, so tags that were
lost in this way read again.

**Cost.** One pass over all pins when a stamp is not held in any other way.

**Test.** `RestoredPastTest.tagOnAForkAtAnEarlierStampOfItsMirrorOutlastsRetentionAndIsBackedUp`.
