# A branch took commits after its expiry had been seen

**Found by** a model, testing independently.

**How it showed.** A node was paused while a branch's time to live ended. A program saw the branch gone from the list, and then committed to it through that node, in 8 of 10 tries.

**Cause.** The catalog deletes a branch, and its shards are told afterwards. A call that deletes waits for that, but an expiry left it to the janitor's next round.

**Fix.** Before a node lists the branches, or says that a name is not found, it tells the shards of any expiry of the last ten seconds that they may not have heard of.

**A way not taken.** Closing the shards first would refuse commits on a branch that is still listed, and whose time to live can still be extended.

**Cost and limits.** Such a call waits for those shards, for up to a second, and then answers anyway. Other calls that find the branch deleted do not wait. A commit that gets in is part of the deleted branch, and `undelete` brings it back.

**Test.** `ExpiredBranchTest`.
