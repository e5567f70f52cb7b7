# Copies of a tagged mirror did not learn of its source's restore

**Found by** a model, testing independently. A study that was forked from such a copy was merged home, and silently undid the later edits of `main`.

**Cause.** A tagged mirror follows a restored source in place, and gains a segment of descent. Its own copies took a run's descent only once, so they named the restored cluster's commits as the original's, and the base was too old.

**Fix.** A copy takes further segments from any run. It costs nothing.

**Test.** `RestoredMergesTest.copyOfATaggedMirrorLearnsThatItFollowsARestoredSource`.
