# What a cold successor costs

## The problem

The night on 600 nodes (73555714, 300 s) held its rate, but refused 160,233 operations, or 0.13%. They came in bursts. Other tenants often took over a quarter of a machine's processor time,
and the steward made 673 handovers, so those were the suspects. The bursts were matched against the steward's log and each process's processor time. That shows coincidence in time, and the run had no count of refusals by shard.

| Seconds | Refused | What happened then |
| --- | --- | --- |
| 80 to 90 | 43,278 | A part of the busiest fork went to its new copy at 80 s, while the rest stayed on a full lane with a quarter of its time stolen. Another busy shard was handed over at 81 s |
| 125 to 210 | 100,923 | **One shard of packed forks went to a new copy five times:** at 124, 144, 162, 181 and 203 s. A burst begins with each. Two handovers, at 169 and 186 s, had a part too |
| 245 and 285 | 10,053 | Handovers of busy shards |
| All others | 5,979 | |

The nodes counted only 64,167 refusals in the whole run, retried ones included. So most were the Java client's own, which it makes while a queue stands.

## The shard that was passed on

Its leader had carried it with half a core. That machine lost time to other tenants, and handed it to a follower, which needed a whole core. Three seconds later the steward found that lane full, and began a copy.
The copy took 12 s, in which hardly anything was refused. Its receiver had never had the shard, and its process used 1.4 to 1.7 cores at first. Within four seconds the steward began the next copy, and so on.
While a node sent a copy, its machine sent about 20,000 more packets a second. A split ended the series after two minutes. Another shard had gone the same way three times during the warm-up.

| Fault | Change |
| --- | --- |
| A full lane seemed to fit an idle one. Its time was divided by its machine's stretch, which was 1.2 to 1.4 on nearly every busy machine, while an idle machine's counted as 1 | An idle machine is expected to have the mean stretch of those that work and are not starved |
| A shard that had just been handed over was not handed on, but could be copied on. A copy did not count as a change of leader at all | Both count. For 30 s the shard is not copied for load. It may still be split among its replicas, which takes half a second |
| Copying a lane's main shard whole came before splitting it | The split comes first, so a cold node gets only a part |

## In the simulation

Simulated nodes were never cold, and their machines had no usual stretch, which is why it had not shown this. In `ColdSuccessorTest` a node's work costs 2.5 times as much at first, and all machines have a stretch of 1.3.
The old steward then does as the real one did: it finds the successor hot, copies the shard whole, and finds the receiver hot. One seed, all three changes together:

| | Before | After |
| --- | --- | --- |
| Copies; splits | 4; 2 | 0; 1 |
| Edit p99 in the 5 s after the handover | 535 ms | 200 ms |
| µs a commit in the next 20 s | 521 to 573 | 329 to 349 |
| Edit p99 half a minute later | 16 ms | 26 ms |

The last row is the price: the forks stay on fewer lanes. A shard that is really too much for its new leader, and has no replica to share with, also waits 30 s for its copy.
In `HotForksTest`, whose nodes are never cold, the settled edit p99 of three seeds was 41, 26 and 28 ms before, and is 74, 26 and 28.
Neither version refuses anything in these tests, and the simulated client has no refusals of its own. The change had not run across machines when this was written.

## The client

A queue in which calls wait for over 1.25 s got one second of grace, even if it was shrinking. So a stall of two seconds on a busy lane ended in refusals while the node was catching up.
A queue whose wait falls by a tenth of a second each second now gets the whole grace of up to 5 s. A growing one is cut as early as before, which is what [prevents a collapse](../bugs/overload/refusals-after-a-kill.md).
Only `BacklogTest` has shown this.

## Tried and dropped: sitting out stolen time

**Wrong guess: the handovers are the main cost.** About 40 of them moved much load within the 300 s. After most, the successor refused under 300 requests, and often none.
Six successors refused 1,100 to 4,400, and five of these needed about 60% of a core or more for their shards even when warm.

Of 243 spells with over a quarter of the time stolen, 205 ended within 15 s and 237 within 30 s. So I let busy forks stay for 30 s, unless half of the time was stolen or the successor could carry them cold.
In the simulation the edit p99 during a spell of 20 s was 85 ms with that rule and 77 without, and 75 against 19 in the 10 s after it. A lane that is too busy for a cold successor is also overloaded by the theft,
so it was handed over all the same, only later.

## What stays

- A successor needs up to twice the processor time for 5 to 10 s. No profile caught those seconds, so the shares of compiling, caches and new connections are not known. All nodes but one had run the scratch cluster seven minutes before, though for too few transactions to finish compiling.
- With 14 of 120 machines marked late at the end of the run, more than 1% of all requests meet a robbed or a cold leader. The calmest periods had an edit p99 of 51 to 55 ms.
- The busiest fork's parts returned twice to a lane that was found hot within a minute.

## Founders

599 of the 600 nodes ran the scratch cluster for 90 s, five to a machine, beside the load. The first survey that told them the cluster's pace said that it was busy, eight seconds after the founding and seven before the load began.
By the code, that was `up`: it checks each node by reading one entity through it. So at least 720 reads met at one shard, whose leader was the only node with work, and so made the average.
A restart of all nodes would do the same. Up to five reads a second for each node, with next to no commits, no longer make a cluster busy (`CensusTest`).
Besides, a founder now never warms up, since it has no warmer peer to leave its work with (`BalanceTest`).
