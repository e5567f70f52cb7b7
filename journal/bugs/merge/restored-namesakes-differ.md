# A restored cluster merged reused ids otherwise

**Found by** a model, testing independently.

**How it showed.** Random histories that used collected ids again, and undid commits, ran on a cluster and on its restored copy. Three gave different merges. In the simulation two of them still did, and so did 3 of 300 new ones.

**Cause.** A revert, reset or rebase writes remains again, with a new stamp. A backup leaves out a version that repeats the one before it, so the copy has the old stamp. Four rules dated a sweep by that stamp.
In the two cases that I traced it was the original that went wrong: it took an old sweep for one after the sides had parted. In one, a new entity got the content of its collected namesake.

**Fix.** Those rules use what the remains themselves say, which is the same in every copy: the name of the sweep, or when the value was written.

**Another way.** Copies could carry every stamp. They would then agree with the original, and both be wrong.

**Cost.** None.

**Test.** `StoriesTest.restoredClusterMergesAsItsOriginal`, which has all three histories.

**Pruning swayed such a merge too,** as a seed of `RoundTripTest` showed. A side had created an id again and pruned the old props' remains, which the base still had. The merge then ignored them in the base, and took the other side's old prop for an addition.
A side that has replaced the body shows none of those remains, so its lack of them no longer counts. No staged test has this case.

**A copy also kept an earlier entity's content,** which has [an entry of its own](copy-keeps-an-earlier-entity.md).
