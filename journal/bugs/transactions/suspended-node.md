# A suspended node served old snapshots as fresh

**Found by.** A model, testing independently.

**How it showed.** After 20 s in which both of a machine's clocks stood still, reads lacked a commit of 17 s ago and gave an age of 0.05 s.

**Cause.** The node noticed a suspension only by its wall clock.

**Fix.** A client's batches [bear the time as it reckons it](late-commit.md). If that is over a second ahead, the node doubts its clock until it has heard another node's.

A client that first connected after the suspension still got a false age. Nothing that it or its node can see tells such a run from one without a suspension, but one round trip for each connection does:
the node asks the catalog's members for the time, or else those that share its shards (`TimeChecks`). If it is cut off from all, it serves the read and reports the greatest age.

What remains is a client that was suspended together with its node, or one that stays connected and does not set `Requests.now` ([Bolt is checked anew](../clients/bolt-after-a-suspension.md)), and a node that asks one which was suspended with it.

Take two runs in which the machine is cut off at some moment. In one it goes on at once; in the other it first stands still for an hour, with client, node and all clocks, while the others commit.
Both programs see the same messages and the same clocks in both, so they give the same age, which is an hour too low in the second. If the machine is not cut off, the runs are the same until a peer's next message.
The only true answers are a round trip for every weak read, and the greatest age for every read in a partition. That is a strong read, and an age that says nothing.
A later look for a clock that runs on thought only of the hardware clock, which some hypervisors tie to the host's. Others have none, and it would have to be read for every weak read, so it was not tried.

**Cost.** A new client of a node that is cut off is not told how old its snapshot is, only that it may be of any age. A client with the wrong time makes its node compare clocks, once in 10 s. At first there was no such limit, and a tester's pings held up everybody's weak reads (`aClientWithTheWrongTimeDoesNotHoldUpOthersWeakReads`).

**Tests.** `TrueSnapshotsTest.aClientTellsItsNodeOfASuspensionThatBothOfItsClocksMissed` and `aNewClientOfASuspendedNodeIsToldTheTrueAge`. The joint suspension is outside the fault model, for the reason above. `aClientThatWasSuspendedWithItsNodeIsToldAnAgeThatLacksOnlyTheSuspension` checks what is promised there: no strong read, the ages of a cut that began on waking, and fresh reads once the network is back.

**The case on real processes** gave no verdict for a while, because the cluster stopped even without its trigger. That was its harness. With libfaketime's `FAKETIME_FORCE_MONOTONIC_FIX=0`, a Java program
that only parks for 100 ms does not return within 3 s. With 1 it does, and the case then passes.
