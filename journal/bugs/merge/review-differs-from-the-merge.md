# `diff A...B` did not show what the merge brought

**Found by** a model, testing independently on real processes.

**How it showed.** After a pass of the collector the diff showed a dam as removed, and the merge kept it and set its height to 9999. With two bases the diff was empty while the merge deleted an entity, or listed props and chunks that were merged already. One new link brought back two collected entities unseen. A `put` under a collected id seemed to remove a prop.

**Cause.** The review was a second computation, which knew neither remains nor the target.

**Fix.** [The merge's code reads it](../../design/review-by-the-merges-code.md), and the second computation is gone.

**Wrong guess.** The first staged tests collected nothing, since a fork keeps what it inherits and a parent what its forks link. The entities must have come by a merge.

**Tests.** `ReviewTest.theReview…`, `ReviewTest.withTwoBases…`, and every history of `MergeTwinsTest`.
