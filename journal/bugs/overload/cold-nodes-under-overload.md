# Cold nodes committed almost nothing under overload

**Found by** a model, testing independently. Nodes that had just started and were offered three times their capacity committed almost nothing for about 10 s, and some leaders changed. Nothing bounded a shard's open prepares.

**Cause.** A lane held back new transactions only by its own queue, 64 at a time whatever they cost. Commits for other lanes' leaders were sent at once, and queued there in front of heartbeats.
After 700 ms each was settled, and after a second its prepares were recovered, both of which cost more than the commit. In the simulation, six nodes that make 700 commits a second made 70 when offered 2,100,
and 97% of the outcomes stayed unknown.

**Fix.** See [overload](../../../docs/design/load.md#overload). The steps, with the commits a second in that simulation:

| Step | Commits a second | Unknown outcomes |
| --- | --- | --- |
| Before | 70 | 24,000 |
| A window for each leader, which follows its lane's lag | 165 | 17,000 |
| Fewer starts in a round while the lane lags | 580 | 4,500 |
| The window grows by one, not by half. Resolving waits its turn like new work, and a refusal uses up no start | 540 | 0, but 1,240 commits had to be resolved |
| A client whose commits wait for a leader begins no more | 730 | 0 |

Quick growth failed because a commit goes on costing after its leader has taken it up: as the load ended, the windows opened wide and the collapse came then.

I first meant to size the window by the commits' own answers, as TCP does. But those are also late for a lock, a slow disk or a distant leader, and a few commits that wait for a dead shard's locks would have held up all others.

**Cost.** One more call for every 16 commits that go to another lane. A burst to a leader far away takes a few more round trips. Work that used to be sent and to time out is now refused as overloaded.

**Tests.** `SlowNodesTest.thriceTheirCapacityAtOnceEndsInRefusalsAndTheLeadersStay`, and `OverloadTest.aShardThatHearsNoDecisionsRefusesFurtherPreparesUntilItDoes`.
The first leaves out the catalog's leader, since the steward hands that role on when its own node is slow.
