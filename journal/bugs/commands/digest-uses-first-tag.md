# `digest --at TAG` of several branches used the first one's tag for all

**Found by** a model, testing independently.

**How it showed.** The second branch was hashed at a stamp before its own edits.

**Cause.** The option was resolved once.

**Fix.** It is resolved on each branch.

**Cost.** Two more calls for each branch, only with `--at`.

**Test.** `FileCommandsTest.aTagInADigestIsEachBranchsOwn`.
