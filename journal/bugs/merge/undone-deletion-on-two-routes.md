# An undone deletion still loses a collected link on two routes (open)

**Found by** a model, testing independently.

**How it showed.** Three of 34 histories differed from a twin without collection. A study deletes the far end of a link that it has collected, and is merged into a branch that keeps the link. The link stays lost if the undo arrives only through a third branch, or if the keeper was merged back before the undo.

**Cause.** The fix for the direct route does not cover these. They are not traced further.

**Fix.** None was tried yet.

**Cost.** None.

**Test.** `ReplaysOverRemainsTest.soItDoesWhereTheUndoComesByAnotherRoute`, marked as expected to fail.
