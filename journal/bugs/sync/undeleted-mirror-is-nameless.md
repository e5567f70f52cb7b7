# A replaced mirror that was undeleted is overwritten although it is ahead

**Found by** a model, testing independently.

**How it showed.** The partner undeleted a mirror that a newer branch had replaced. After the source went back to a cold copy, a plain sync took the lost commit from it.

**Cause.** The holdings gave no name for a copy that had ever been replaced, so the source did not check it, while the partner still moved it by that name.

**Fix.** Only a mirror that was set aside under another name is listed without one.

**Cost.** None.

**Test.** `LastCopiesTest.aReplacedMirrorThatIsUndeletedIsStillSpared`.
