# Sharing a hot entity among its readers

**Problem.** A quarter of the night's strong transactions on `main` read its hottest entity, and half of those write it. Each had the entity's
[lease](lock-table.md) to itself for a round trip to its client. At 20 ms that fills about two thirds of the entity's time, and at 40 ms more than all of it.

`HotEntityTest` has that load in the simulation: 4,000 edits and 100 transfers a second, on 12 shards. Figures are virtual milliseconds, and ranges are over
four seeds of 30 or 40 s. Uniform access has a p99 of 46 to 49 ms at a round trip of 20 ms.

**The difficulty.** A read does not say whether its transaction will write the entity. If two share it and both write, one runs again, which takes two more round trips.
So once over 1% of the transactions are retried, the p99 is at least twice the uniform one. Waiting for one turn costs only one round trip.

| Variant | p99 at 20 ms | Retried | p99 at 40 ms |
| --- | --- | --- | --- |
| One reader at a time | 136 to 191 | 1.5 to 2.3% | 4,900, and 8 to 63 refused |
| All share at once | 115 to 126 | 3.5 to 4.2% | 324 to 446 |
| That, with ties broken at once, and 60 ms before a fellow reader's lease is revoked | 108 to 110 | 3.3 to 4.0% | 321 to 374 |
| That, and readers overtake writers that have waited under 25 ms | 140 to 152 | 8% | |
| No overtaking; share only after 20 ms in the queue | 109 to 144 | 1.5 to 3.6% | 520 to 1,109 |
| That, and a reader that holds another lease shares at once | 102 to 120 | 0.8 to 1.4% | 329 to 488 |
| That, and a lease that was queued for is kept while its owner queues for the next (eight seeds) | 91 to 122 | 0.8 to 1.5% | |
| The same after 30 ms | 100 to 117 | 0.9 to 1.2% | 308 to 516 |
| The same after 90 ms | 123 to 137 | 0.4 to 0.6% | |
| **After 30 ms, and revoking after 10 ms as before** | 100 to 107 | 0.8 to 1.2% | 298 and 477 (two seeds) |
| That, without breaking ties at once | 106 to 121 | 0.8 to 1.4% | |

A *tie* is two commits that each hold a lease on the entity and want to write it.

**Choice.** Sharing at once is nearly as good at 20 ms, but retries three times as often. At a round trip of 2 ms it also made 15 to 22 retries where there had been 1 to 5, and a program
that does not use `run` sees each as a `Conflict`. Sharing after a wait leaves short queues as they were.

The cliff is gone, but the p99 is 2.1 to 2.4 times the uniform one, and the aim was 2. The slowest transactions wait a turn at each of two hot entities, or run twice.
Weak edits pay nothing at 20 ms (p99 48), and at 40 ms their p99 rose from 94 to between 105 and 117.

**Counters.** Where every reader writes, sharing only makes conflicts. A leader remembers, for up to 256 entities that have had a queue, which of the last 16 readers wrote, and shares if two did not.

**Refusals.** None was refused under this load. Where writers of one entity come faster than it serves them, some still are. For one commit I let such a read go ahead without a lease,
and took that back: it only renames the failure to `Conflict`, and it had [been tried](../bugs/overload/crowd-at-one-entity.md), when its retries piled up and slowed the weak edits.

**Wrong guess: the queue was all of it.** Even with one reader at a time, 2% were retried. A reader of two hot entities gave back the lease that it had just queued for, in order to queue for the other.

## Predicting who writes

**Problem.** On 600 nodes the strong p99 was 6 s in calm periods. The test above had missed it, because only its clients were far away. With 10 ms between all parties,
a quarter of the transactions took over 2 s, and 9% were refused.

**Where the entity's time goes**, in round trips, when the gateway is not its leader:

| Step | Round trips |
| --- | --- |
| The grant reaches the gateway, which reads again. Meanwhile the weak edits that waited are replicated | 1.5 |
| To the client and back | 1 |
| Prepare, replication, answer and decision | 2.5 |
| The same for those who share the lease, before the writer may prepare | 0 to 3 |

The hottest of 24 million entities gets 10 writers a second, so it is full at a round trip of 12 to 20 ms. No design takes that to 60 ms: the value must travel to each writer's client
and back, which is two round trips through a gateway, or 1.25 s in each second.

Below that limit the time went to three faults. Sharers that both wrote ran again, and so came twice. A wait of 10 ms was taken for a deadlock, although an ordinary holder needed 40.
And a lease of 100 ms ended before its commit arrived.

**Choice.** The gateway predicts for each entity of a read whether it will be written, as processors predict read-modify-write sequences, and tells the leader how long such transactions take.
That replaces the leader's memory of each entity's readers. A program that cannot be predicted is treated as before. Nothing changes in the clients.

One seed of 30 s each, with 3,000 transfers. Draws are from 400,000 entities, whose hottest gets 13 writers a second.

| Round trip to clients; between nodes | Before: p75; p99; retried; refused | After |
| --- | --- | --- |
| 20; 1 | 50; 108; 30; 0 | 49; 90; 13; 0 |
| 40; 1 | 127; 345; 195; 0 | 102; 292; 18; 0 |
| 60; 1 | 415; 3,807; 635; 0 | 177; 2,156; 31; 0 |
| 5; 5 | 62; 335; 117; 0 | 49; 190; 13; 0 |
| 10; 10 | 2,023; 9,051; 754; 279 | 175; 4,930; 39; 27 |
| 20; 20 | 4,944; 11,003; 967; 681 | 1,799; 5,360; 94; 379 |

With 24 million entities, on eight seeds, the p99 at "20; 1" is 72 to 87 ms, or 1.5 to 1.9 times the uniform one. At "10; 10" it is 0.3 to 2 s, and nobody is refused.

**Cost.** Weak edits of the eight hottest entities wait for longer rounds: their p99 rose from 103 to 118 ms at "40; 1", and from 394 to 538 at "20; 20". It was the same at "20; 1".

| Deadlock after; lease, in usual times | p99 and retries at "20; 1" | Refused at "10; 10" | Edit p99 there |
| --- | --- | --- | --- |
| 1; 6 | 98, 17 | 68 | 215 |
| **2; 6** | 90, 13 | 27 | 198 |
| 2; 12 | 96, 12 | 62 | 368 |
| 4; 12 | 93, 22 | 159 | 407 |

**A fault on the way.** A transaction that was refused in the queue counted as one that had only read. So under overload writers came to share, and retries rose fourfold. A failed read now teaches nothing.

| Not built | Why |
| --- | --- |
| A read declares that it will write, as in `SELECT FOR UPDATE` | It helps only programs that use it |
| The next writer reads a value that is not yet durable | It saves up to three round trips, but shows a program data that may be lost, or half of a commit |
| A commit bounds its stamp in advance, so that its read locks end by time | The bound must cover the tail of the network's delay. Where that is seven times the median, waiting for the decision is quicker |
