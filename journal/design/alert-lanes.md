# Lanes that stay alert for strong transactions, and what else the calm night could save

## The problem

In the [third full run](../measurements/whole-test-full.md) the calm night took 162 cores, and its strong p99 was about 300 ms. The slowest strong transactions [queued for the hottest entity](../measurements/first-minute-at-full-size.md#the-calm-seconds) of the hottest forks.

Those forks are divided, so a [turn](hot-entity-turn.md) on that entity is ten to sixteen hops between lanes. A lane that gathers sleeps through all packets but the log's, and holds its clients' requests for its tick of 8 ms.
So each hop also waited for a tick or an acknowledgement. The simulation's lanes never rest, which is why its tests of the turn could not show this.

## The rig

Real nodes with two lanes each and TLS, in a network namespace whose packets all pass through a TUN device that delays them by 1 ms. So every round trip takes over 2 ms, the clients' too.
Throwaway switches were turned every 4 or 8 s in the same processes. Cost is that of all nodes' lanes and sync threads. **The machine was overloaded by other work throughout**, and the nodes were half warm, so periods of one variant differ by 30% and more. Counts of context switches are steadier.

- *A leader's share:* four or five nodes, and 20 forks with 1,100 commits a second in the night's mix.
- *A divided branch:* four nodes, and one branch of 16 shards with 2,000 commits a second, of which 150 are strong. About 45 a second read its hottest entity, as on the night's hottest fork.

## What was changed

A lane is *alert* (`Pace.isAlert`) while a request waits for a lease there, and for 16 ms after a prepare with reads. It then neither rests nor holds requests. Its weak commits still wait for the beat, so it makes no more entries.
The second condition covers a divided fork's other shards, which cannot see the queue, without a new message. Its share of the time grows with the rate, so a shard of `main` with a strong transaction every few seconds pays next to nothing.

| One run each; median, p90 and p99 in ms | Strong | Edit | Read | ms a second | Switches a second |
| --- | --- | --- | --- | --- | --- |
| A divided branch, before | 37, 63, 140 | 14, 25, 42 | 8, 12, 17 | 1,725 | 12,100 |
| Alert | 28, 46, 86 | 13, 20, 34 | 5, 9, 15 | 1,942 | 13,600 |
| A leader's share, before | 28, 35, 46 | 14, 19, 26 | 11, 16, 22 | 441 to 917 | 2,714 |
| Alert | 28, 36, 46 | 14, 19, 26 | 11, 16, 22 | 430 to 768 | 2,706 |

An earlier form, at 3,500 commits a second, took the strong median from 33 to 23 ms and the p90 from 51 to 37, but the p99 only from 98 to 91. It cost 13% too. So contended lanes pay an eighth more, and the others nothing that shows.
At full size that should be a dozen or two lanes, and one or two cores. It has not run there.

## What was tried and left out

| Variant, on a leader's share | Strong median | Edit; read | Cost | Verdict |
| --- | --- | --- | --- | --- |
| As it was, in the quietest run | 20 | 12; 9 | 475 ms a second | |
| A beat of 12 ms | 27 | 14; 12 | -7% | A beat costs all three replicas about 0.6 ms, and not the 2 of [the earlier estimate](once-a-beat.md#what-stands-in-the-way) |
| A beat of 16 ms | 33 | 16; 14 | -7% | Its strong p99 was 66 ms, against 34 |
| Ticks of 8 ms, but an entry on every second one unless it has a strong commit | 24 | 15; 10 | -6% | Followers watch only streams with gaps of up to 12 ms, so takeovers would slow too |
| As it was, in two noisier runs | 34 and 29 | | | |
| Any strong transaction has its lane read the sockets every millisecond | 31 and 28 | The same | +4 and +12% | The commit still misses the next tick |
| That, and its commit gets an entry at once | 25 and 24 | The same | +11 and +6% | The second run allowed one such entry in a beat. It failed `ContainmentTest.aMachineWithAThirdOfItsPackets`, with a strong p99 of 57 ms |
| That, with a beat of 10 ms | 28 and 28 | Up to 2 ms more | +2 and +6% | |

Reading the sockets every millisecond also did less for the divided branch than not resting at all: 45 to 39 ms, and 69 to 64.

## Why the cost did not fall

I had expected a longer beat to pay for prompt strong transactions. It is worth about 30 ms a second for each leader with its followers, so 6 cores of 162, and both limits on latency would move further off.

| In the quietest run, ms and times on a core a second | The shards' lane | The log's thread | The control lane |
| --- | --- | --- | --- |
| The leader | 171; 150 | 16; 305 | 9; 49 |
| The follower that it sends to | 49; 208 | 18; 322 | 10; 54 |
| A node that only holds `main` | 26; 84 | 5; 91 | 10; 48 |

That is one sample of 4 s, across two settings of the beat. A follower has two wake-ups and one sync for each entry, and adds about 35 ms a second to a quiet node. Applying in batches [had gained nothing](once-a-beat.md#what-failed-or-was-not-built).
Profiles of three quiet nodes and of a busy one were flat: no frame had over 3.5% of the busy lane by itself. Each of a quiet node's remaining events is worth one or two cores in all, by estimate: the tick between heartbeats, the wait in a fork's round, the third replica's acknowledgement, and the catalog's polls.
Heartbeats in phase across machines might save two or three, but would have all machines want their cores at the same moment. None of these was built, since each moves a timer that takeovers or freshness depend on.

The same kind of node took 46 ms a second in the second run's calmest minute, and 85 late in the third, beside a mark and the compilers. If every node pays that difference, it is about 40 cores, and more than all of the above.
