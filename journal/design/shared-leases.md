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

**Not built.** A read could declare that it will write, as `SELECT FOR UPDATE` does. Mere readers would then never cause a retry, which is the way to get well under twice. It changes both clients' interfaces, and helps only programs that use it.
