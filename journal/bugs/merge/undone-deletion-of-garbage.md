# A merge did not pass on that the deletion of garbage was undone

**How it showed.** In no release. Three of 144 twin histories with resets differed. Two had a conflict with a deletion that had been undone, and in one `main` lacked an entity that the twin's root reached.
In each an entity was collected, then deleted by a reset or a merge, and then brought back as remains by a reset.

**Cause.** Remains [count for nothing](../../design/named-sweeps.md) if both sides hold their sweep and no base has a record of them, since they must then have been pruned. A reset or a revert can put them back later, under that same name. The next merge left them out.

**Fix.** Remains that such a commit writes over a deletion take the name of that commit, which the other side does not hold yet. Comparing their stamp with the base's would have needed no new name, but a fork that travels as a difference gets other stamps.

**Cost.** One read of the target for each collected header that a reset, revert or pick writes.

**Test.** `UndoTest.aMergePassesOnThatAResetUndidTheDeletionOfGarbage` and `soDoesItAfterARevert`, and the three histories.
