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

**Still open.** A tester found that a lost stamp which is older than the record, after 128 more plans or in a copy that release 0.2.0 made,
is not refused. The mirror gets the whole state and is right, but loses its newer commits unasked.
`TwoHistoriesTest.mirrorThatIsAheadIsStillRefusedAfterManyOtherPlans` is expected to fail.
