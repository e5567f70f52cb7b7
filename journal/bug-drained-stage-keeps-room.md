# A drained stage keeps its room

**Still open. Found by** a model, testing independently. After a merge of 400 MB, a quiet node kept 400 MB more than its branches needed. After one of 900 MB the room came back by itself.

**Cause.** `Stages.end` deletes a range of the metadata, and `Reclaimer` compacts only the ranges of records.

**What a fix needs.** `Reclaimer` should free a shard's range of stages once one has ended. This has not been tried.

**Test.** `StagedRoomTest`, marked as expected to fail.
