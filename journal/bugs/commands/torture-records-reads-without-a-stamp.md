# Torture reported wrong snapshots on a branch of over 16 shards

**Found by** a model, running `scripts/whole-test`.

**How it showed.** 1,579 of 13,165 snapshots were judged wrong, as in "strong transaction 64 on main read X at 0 and got the write of ...". On three nodes with `main_shards=20` and no faults, `torture promises` gave 276 of 1,589 in 20 s.

**Cause.** The recorder, not the store. It noted a read's values and then asked for the snapshot. On over 16 shards [that is now a request](../transactions/strong-snapshot-trails-a-commit.md), which ends in `Conflict` if the values have changed since. The reads then stood in the record with the stamp 0. The short runs in the tests have fewer shards, so none of them made that request.

**Fix.** If the request fails, the recorder takes the stamp that came with the reads. The request also counts among the calls whose time is judged. The judge is unchanged.

**Weighed and dropped.** Noting the reads only once the stamp is known is shorter, but would hide from the judge just those reads that raced a commit.

**Cost.** None.

**Test.** `AttemptTest`, which commits between the read and the question.
