# After a revival, lost nodes served stale strong reads without end

**A wrong answer. Found by** a model, testing independently on real processes.

**How it showed.** Two of a shard's nodes were cut off, and the shard was revived without them. A value went from 1 to 2. On the far side a strong read gave 1, and a weak read gave 1 at an age under 2 s, also after the lease had run out.

**Cause.** The lease was checked only where a commit is admitted. The old group still had a majority, so its leader went on proving its lead and closing fresh stamps.

**Fix.** `LeaseCheck` sits where every read of a replica passes. Without a lease, a leader refuses strong reads and barriers, and no replica serves a stamp above the lease's end. It reports that end as its safe stamp, and counts as cut off if it reaches no majority of the catalog, so weak reads drop back and give their true age.
A process that has had no lease serves what its log had at the start. I first meant to use the stored start of its former lease, but that reaches the disk only with a flush, and would have sent a node that restarts in a cut far back.

| Also considered | Why not |
| --- | --- |
| Stop the leader's clock | Stamps also close through heartbeats, quiescence, promises and the ceiling that a new leader inherits. Each would need its own check |
| Let no node lead without a lease | Every start would have leaderless shards until the catalog is up, and revivals plan by who leads |
| Let the gateway judge by its own lease | It may have heard the catalog a moment before the revival, and reach the lost nodes just after |
| Only report a greater age | The snapshot would still lack commits below its stamp, which `after=` relies on |

**Cost.** Without the catalog, strong reads now stop after ten minutes as commits do, and weak reads then report a growing age although nothing is committed. A read compares one more stamp, and a strong read looks at two clocks. That was not timed.

**A gap in that fix.** A lost node that was restarted behind the same cut found in its log the stamps that it had closed without a lease, and gave too low an age. So a node now stores the end of a lease that has run out, with a flush, and clears it with the next lease. `lostNodesThatRestartBehindTheCutStillGiveTheTrueAge` failed before.

**What remains.** A node that was off for the revival, and then starts twice behind a cut, has no such end. Its weak reads lack the revived side's commits, and give an age that counts only from its last stop. Its strong reads are refused. `soDoOnesThatWereOffForTheRevivalAndStartTwice` is marked as expected to fail.

**Tests.** `CommitLeaseTest.aRevivalWaitsUntilNodesThatAreCutOffAcknowledgeNothing`, the test of a restart beside it, and `AbsencesTest`.
