# A second study of a lost history brought its commits again

**Found by** a model, testing independently.

**How it showed.** After a return to a cold copy, one study brought the lost commits home, and `main` then undid some. A second study of the same mirror silently put them back.

**Cause.** The lost history and the surviving one have the same global name. [The earlier fix](rescued-commits-do-not-merge.md) chose between them by what a side descends from, and nothing recorded that `main` had merged the lost one.

**Fix.** The lost history has a name of its own, `LostCopies.alias`, as if it were a fork. A side holds it by descent or by a marker like any other branch, and the usual search finds the base. The special case is gone.

**Cost.** A merge that reads a marker goes through the mirrors' stamps once. A source may go back twice, and stamps do not tell the two lost histories apart. So at home two studies from different lost stamps
must come from the same mirror, or the second is refused.

**Test.** `AfterRecoveryTest.secondStudyOfALostHistoryDoesNotBringItsCommitsAgain`.

**Since then** [timelines](../../design/timelines.md) decide which snapshots are lost, in place of the record of plans.
