# A flood of large commits slows the other users

**Partly open.**

**Found by** a model, [measuring the shares of a lane](../../design/fair-lanes.md). A model that tested independently saw the other user keep 9 to 34% of its rate.

**Causes.** A replica [applies a commit in one step](large-commit-holds-a-lane.md), and small commits wait behind all the large ones in the log. That is open.

A flood in the simulation showed a second cause. A large commit looks its entities up ahead, over several turns, but any prop that another commit wrote meanwhile made the answer stale. After three rounds it looked all of them up again in one step, of over 32,768 records.

**Fix of the second.** A prop cannot change whether its entity exists. So `ExistencePrecheck` adds what is written to the size that it knows, and looks again only if that sum passes the limit. The gain on real nodes was not measured.

**Tried.** A test of the other user's rate passes in the simulation, where applying takes no time.

**Considered, and not built.** A leader could take one large commit at a time. But one that waits for a lock would hold up the rest, across shards in a cycle, and gateways give up a commit that is late. Pacing at the gateway helps only if it refuses, since a flood can have any number of connections.

**Tests.** `FairnessTest.largeCommitsThatOvertakeEachOtherAreNotCheckedAgainInOneStep`, which failed on one of its two seeds. `LaneTurnsTest.aLargeCommitIsAppliedOverSeveralTurns` is expected to fail.
