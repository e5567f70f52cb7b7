# An edit that undid part of a large merge was dropped by the next merge

**Found by** a model, testing independently.

**How it showed.** Just after a large merge into `main`, a commit put some values back to what they had been. `main` was then merged into a fork made in between, and those edits never arrived. `diff` did not show them either.

**Cause.** A difference reads each new version together with the one that it supersedes. While the large merge's [stage](../../design/staged-commits.md) drained, that one could still lie in the stage, and the read took an older one from the store.
It waited only for stages above its first stamp. `check` read in the same way, without waiting at all.

**Fix.** A shard refuses every read of superseded versions while a stage at or below the read's stamp drains, so no caller can get it wrong. A difference waits for that.

**Cost.** `diff`, `merge`, `check` and incremental syncs now also wait for a drain if they start from a later stamp.

**Other ways.** Joining the stage into such a read takes a look-up for each staged record, and would spare only a wait of seconds.

**Test.** `StagedMergeTest.editThatPutsBackWhatIsNotDrainedYetIsMerged`.
