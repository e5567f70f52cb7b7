# Replicas that left freed no space

Found by a model, testing independently. A node gave three of four shards away and kept all their content.

**Cause.** Only live replicas asked the store to compact.

**Fix.** The erasure leaves a note in the same batch, and `Vacancies` has the store compact that range until it succeeds.

**Cost.** A compaction after each move.

**Test.** `CopiesWithoutRoomTest.theSpaceOfAReplicaThatHasLeftIsFreedEvenAfterARestart`.
