# Syncs and backups built on a history that the source had lost

Found by a model, testing independently. The case of a revival was found by the model that fixed it, by reading.

**How it showed.** After all folders were put back from a cold copy, each sync succeeded, and the mirror kept edits that the source no
longer had.

**Cause.** The planner went on from any stamp within retention. The stamp that the lost history had sent is readable in the new one too, but
shows another graph. A revived shard loses commits in the same way, under a catalog that remembers the sync or backup.

**Fix.** The catalog records the stops of the last 128 plans, and a revival records which stamps it may have changed. Runs are built only on
stamps that the record vouches for, or on pinned ones that are older than it. A mirror at a stamp that the record denies is replaced only
with `--take-over`. An export asks the same record whether the earlier export had a branch; it used to guess from pins, and left a set
waiting for ever.

**Cost.** A catalog row for each plan. `--since` must be the stamp of an export, sync or backup.

**Not done.** Pins alone cannot tell a lost history from a forgotten partner, and say nothing of a mirror's older stamps, which forks of the
past start from.

**Test.** `TwoHistoriesTest`, `SetOrderTest.branchThatAnEarlierExportLackedIsSentWhole`.

**Stamps older than the record.** A tester found that such a lost stamp, after 128 more plans or in a copy that release 0.2.0 made, was not
refused: "not denied" was taken for safe. Now the mirror of a branch that the source has moves only from a stamp that is vouched for, which
its pin normally does. The cost is a needless refusal, lifted by `--take-over`, for a partner that was forgotten or restored and whose stamp
has left the record. Keeping every stamp would avoid that, but grows without end and does nothing for copies of 0.2.0. The test is
`TwoHistoriesTest.mirrorThatIsAheadIsStillRefusedAfterManyOtherPlans`; the copy of 0.2.0 was run on real processes only.

**Fork points after a revival.** A tester found that a whole export left the lost commits in a scenario's mirror. Its run started from the
fork point, and the partner built it on the copy of that stamp that it had from before. An export no longer starts a run from a stamp that a
revival may have changed. Such a fork's whole export then carries its parent's state as well. The test is
`TwoHistoriesTest.wholeExportAfterARevivalLeavesNoLostCommitInAForksMirror`.

Lost branches and files are in [an entry of their own](lost-history-replaces-mirror.md).

**Since then** [timelines](../../design/timelines.md) decide which snapshots are lost, in place of the record of plans.
