# A mirror that was replaced took the partner's tags with it

**Found by** a model, testing independently. A partner had tagged `origin/main`. The source was restored from a backup that lacked nothing, and after its next sync the tag was gone, and later its snapshot.

**Cause.** A copy of another branch takes the mirror's name, and the old layer is deleted. Tags are stamps of that layer. A branch that was deleted and made again did the same.

**Fix.** A tagged mirror is never deleted by a sync (`Replacement`). If the new source was restored from its branch and has all its commits, the mirror keeps its layer, follows the new source,
and catches up from the hidden copy. Otherwise it stays under the name `NAME/B~NUMBER`.

**Cost.** Catching up compares two whole graphs, and the hidden copy doubles the space for a week, so untagged mirrors are still replaced. A renamed mirror stays until someone deletes it.

**Other ways.** Refusing would let a partner's tag stop the source's recovery. A tag that points into another layer would have to be known to every reader.

**Tests.** `AfterRecoveryTest.tagsOfAMirrorOutlast…` and `taggedMirrorStaysUnderAnotherName…`.
