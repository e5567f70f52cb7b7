# A suspended node served old snapshots as fresh

**Found by.** A model, testing independently.

**How it showed.** After 20 s in which both of a machine's clocks stood still, reads lacked a commit of 17 s ago and gave an age of 0.05 s.

**Cause.** The node noticed a suspension only by its wall clock.

**Fix.** A client's batches [bear the time as it reckons it](bug-late-commit.md). If that is over a second ahead, the node doubts its clock until it has heard another node's.

**Still open** for a client that first connects after the suspension, until the node hears from a peer or an older client. Nothing that the node or that client can see tells such a run from one without a suspension. Only a round trip to a majority for every weak read would, and then none could be served in a partition.

**Cost.** A client with the wrong time makes its node compare clocks, once in 10 s. At first there was no such limit, and a tester's pings held up everybody's weak reads (`aClientWithTheWrongTimeDoesNotHoldUpOthersWeakReads`).

**Tests.** `TrueSnapshotsTest.aClientTellsItsNodeOfASuspensionThatBothOfItsClocksMissed`; the open case is `TrueSnapshotsTest.aNewClientOfASuspendedNodeIsToldTheTrueAge`.
