# A merge whose base was erased under it said that "the branch was deleted"

**Found by** `MergeTwinsTest.withResets`, seed 10, which failed CI.

**How it showed.** A dry run between two live branches was refused with "the branch was deleted, and its records are gone", which names no branch and no way out.

**Cause.** The base lay on a branch that a rebase had replaced. It was stored when the merge chose it, and unpinned and erased while the merge read it. The shard's error went to the user as it was, although a mirror had the same snapshot.

**Fix.** When reading ends as expired, the merge looks for its bases again, and starts again if another copy has the one that has gone. Otherwise it names that base, as it does for one that is missing from the start.

**Cost.** One call to the catalog, after such a failure.

**Test.** That seed, which has another copy. No test reaches the case without one.
