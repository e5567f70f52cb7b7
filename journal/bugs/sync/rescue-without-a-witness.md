# A merge that rescues lost commits from a partner is sometimes refused (open)

**Found by** a model, while designing [timelines](../../design/timelines.md).

**How it shows.** A source sets a prop, is copied, sets it again, syncs, and is put back from the copy. The merge of the partner's fork, which would bring the second value back, is refused. Such rescues used to work.

**Cause.** Nothing proves that both histories had the surviving commit, and after a rollback with memory the same merge would undo one. Proof is also lacking for histories that earlier releases lost, and beyond the 64 shards that a timeline lists.

**No fix is possible with what a sync carries.** Take another past: the source is saved with its memory, sets the second value and syncs, is rolled back with its clock, sets the first value, and restarts. Both clusters then hold the same records and timelines as above, and the rescue would undo an acknowledged commit.

**Ways out, none built.** A conflict on each unproven record would be kinder than the refusal, but no clean rescue either. The last few stamps of each shard do not reach back to the copy on a busy shard. Sending every commit's stamp with each sync would be exact, but a sync would then grow with the commits instead of the changed records.

**Test.** `RunningCopiesTest.aLostCommitThatOverwroteTheLastSurvivingOneIsRescued` is expected to fail. It stages the overwritten commit only.
