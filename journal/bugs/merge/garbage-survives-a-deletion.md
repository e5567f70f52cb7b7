# After a reset, a merge can miss the deletion of an unreachable entity

**Found by** `MergeTwinsTest.withResets`, with seeds 4 and 8 on different commits. It is open.

**How it showed.** After a merge the target had an unreachable entity without links, which the twin that never collects lacked. Both histories had resets, collections and a restore.

**Cause.** Not traced, so its age is not known either. A guess is that a reset removes an entity that is already collected, and pruning then leaves no sign of a deletion. No fix was tried.

**Test.** No staged one yet. After a merge in a history with a reset, `Twins` deletes such an entity if it was once collected, and then demands equal graphs.
