# Weak commits that set and add on the same entities were refused

**Found by** a model, testing independently. One `commit_async` loop set one prop and added to another on the same 8 entities, on 4 shards. With no fault, on a busy machine,
308 to 873 of 3,000 commits ended in `Unavailable` or `OutcomeUnknown`. Without the add all committed. On 0.2.0 only 664 did.

**Cause.** There were two, and each fed the other.

- A shard lets 256 prepares on one prop be undecided. Of 1,024 commits each shard let in other ones, so few got in on all four, and the rest aborted and came again within 100 ms.
- Sums are logged in the order of their stamps, and each decision's fiber woke the next. That takes two turns of the lane for each. On a lane that the retries kept 15 ms behind, the line hardly moved, and stayed full.

**Fix.** The gateway lets at most 192 of a lane's commits add to one entity at once, and fewer while they are sent back (`AddWindows`). The others wait there, and their client is told of the wait,
so that Python's keeps only 64 under way. The leader logs all decisions that are ready in one step (`SumLine`).

The window alone passed in the simulation, where a turn costs nothing, and failed on real processes: three clients got 2,873 of 6,000 commits through in 21 s. Counters showed that the line stayed
full even while no commit was sent, which led to the second cause. Refusing a commit that had waited as overloaded was also wrong, since a client gives its first try a quarter of its time, and repeats few such refusals.

**Result.** The loop commits all 3,000 in 3.5 s. Three such clients at once offer more than the cluster can do in their time: 8,145 of 9,000 committed in 10 s, and the rest were refused as overloaded, with no unknown outcome.
One run each, on a machine with a load of 40.

**Cost.** One lane has at most 192 such commits under way on an entity.

**Test.** `BusyGaugesTest.commitsThatSetAndAddAllLand`, and `sumsThatWaitedForOneDecisionAreLoggedTogetherOnABusyLane` for the line.
