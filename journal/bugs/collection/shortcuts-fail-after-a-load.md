# After a load by files, the trace took a message for each hop of a river

**Slow, but right. Found in** the figures of [the third run on 1,000 nodes](../../measurements/sweep-at-full-size.md), whose trace took 20 s.

**How it showed.** A worker got 110,000 packets for its 2.2 million links. That is about 2,000 exchanges with each other worker, and the river is 2,000 deep.
On ten real nodes of 0.6.0, with 500,000 entities loaded by files and a depth of 20,000, two passes took 722,000 and 580,000 packets. [With working shortcuts](../../design/mark-on-many-nodes.md) such a pass had taken 6,500.

**Wrong guess: too many workers.** Fewer would have made the batches larger, and left the number of hops in a row as it was.

**Cause.** Shortcuts follow each entity's oldest incoming link. A load gives all links one stamp, so the first key won. Keys begin with the length of the type's name, which puts the benchmark's cross links, `near`, before its tree, `feeds`.
Those come from downstream, so the shortcuts led nowhere. Every test had made its river link by link.

| Rule for links of one age | Verdict |
| --- | --- |
| The last key | Right for these two names, and wrong for the next two |
| The type of which this entity has the fewest | A tie wherever it has one of each, and each wrong choice cuts the river |
| A forest for each type | Multiplies the memory and the rounds |
| The type of which the most entities have exactly one incoming link | Chosen. Each lane counts that as it scans (`LinkTypes`) |

The choice only adds shortcuts along live links, so it changes no mark. It does not help where one type makes both the tree and the cross links, or where links were committed in a random order.

On the ten real nodes a pass without garbage now takes 20,000 packets, and its trace 0.9 s, against 13 and 30. The machine was overloaded both times, so the packets say more than the seconds.

**Cost.** A hash of the type for each incoming link that a scan reads, and 8 KB for each lane.

**Test.** `ManyNodesTest.norDoesOneWhoseLinksAllHaveOneAge`: 4,000 hops at 5 ms each way. The trace took 17.4 s on three seeds without the rule, and takes 0.53 to 0.60 s on six with it.
