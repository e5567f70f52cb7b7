# One lock table

**Problem.** The turns of [contention.md](contention.md) and the commits' locks were two systems with separate queues. Four timers broke
the deadlocks between them, two flags kept waiting writers from being passed for ever, and their description could not be followed.

**Choice.** A reader's lease is an entry in the commits' table, and all who wait share one queue for each entity (`LockManager`).
One timer breaks deadlocks. Gone are passing writers over, renewing and cutting short a turn, remembered places, and the limit on a queue's length.
The old mechanism is in the parent of the commit "Put readers' leases and commits' locks into one table".

`ContentionTest`'s scenes, means of four seeds, in virtual time. Lower is better, except in the last column.

| Variant | Steady p90, ms | Backlog: slowest, ms | Ring of three, ms | Transfers, writes beside each other in 5 s |
| --- | --- | --- | --- | --- |
| Turns | 59 | 5,690 | 2,070 | 173, 216 |
| One table, deadlocks broken after 25 ms, always queuing with empty hands | 60 | 10,550 | 2,500 | 193, 475 |
| The older keeps its leases | 62 | 7,210 | 3,100 | 191, 388 |
| **That, after 10 ms** | 60 | 6,280 | 1,890 | 269, 527 |

**Wrong guess: the older need not keep its leases.** Under a backlog, a read of two busy entities then goes back and forth between their queues.

Real processes: three nodes on 5 cores, 20,000 entities, 10 s of warm-up and 10 s measured, compiler included, disk shared. Each is one run, so
only large differences mean anything. In both designs `main-only.json` was at or past what its hottest entity could serve there.

| | Turns | One table |
| --- | --- | --- |
| `probe counter`, 64 clients, a second (25 ms; 10 ms) | 353; 358 | 473; 365 |
| `hub.json` at 2,500, strong p50 and p99 in ms (25 ms) | 16, 64 | 9, 50 |
| `main-only.json` at 4,000, the same (10 ms) | 21, 4,800 | 33, 4,600 |
| `main-only.json` at 6,000, the same (25 ms) | 890, 8,700 | 1,180, 7,200, and 120 refused |

Neither is clearly faster, so the simpler one stays. It drains a backlog about a tenth more slowly.

**Queues end in time.** A read queues for half of its remaining time, so a lease never goes to a caller who is about to time out, and
overload shows as refusals. Serving the newest first would end a backlog sooner, but would starve some of a crowd of clients that each
wait for their answer. It was not built. After 30 s without a majority, at 40 transfers a second on one entity, both designs were back to under 20 ms
within 10 s in the simulation, so that test guards the property and does not tell them apart.
