# A drained stage kept its room

**Found by** a model, testing independently. After a merge of 400 MB, a quiet node kept 400 MB more than its branches needed. After one of 900 MB the room came back by itself.

**Cause.** `Stages.end` deletes a range of the metadata, and `Reclaimer` compacted only the ranges of records.

**Fix.** `Reclaimer` compacts the range of each stage that has ended, drained or abandoned, and tries again if there was no room for that.

**Cost.** One compaction of the metadata on each replica for each stage, on a busy node too.

**Test.** `StagedRoomTest`. As first written it merged too little to make a stage, so no fix could have passed it. It now asks for small pieces.
