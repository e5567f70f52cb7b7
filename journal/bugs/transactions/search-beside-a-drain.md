# A search for a rare type missed its conflict with a large merge

**Found by** reading [the new check of large read sets](../../design/lane-steps.md), before any release had it. A strong transaction scanned for the type `Dam`, found none and created one.
A large merge had meanwhile brought another. On real processes the commit went through in three runs of three, and with a small merge it was refused each time.

**Cause.** A search for a rare type reads only the entities in the shard's list for that type, so only changes to those count. The list hears of a staged header when that is drained.
The scan knew this, and left the list aside while a stage was draining. The watch asked for the list a second time to judge what the scan had found, and threw the new header away.

It hid well: a search first reads 256 records as a sample, and a merge of many entities nearly always touches those. It takes a graph that is much larger than the merge.

**Fix.** The list itself gives no answer while its layer has a committed stage (`TypeIndex.positionsFor`), so no caller needs to know.

**Cost.** During a drain, any change in the range that was searched is a conflict, whatever its type.

**Test.** `StagedMergeTest.searchForARareTypeConflictsWithAnEntityThatIsNotDrainedYet`.
