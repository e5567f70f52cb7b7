# What a log entry costs

> Replaced. This profiles SOFAJRaft, which [a consensus of our own](consensus.md) has replaced.

**Problem.** With 16 blocking clients a commit took 2 ms, and PostgreSQL's 0.97 ms. An entry woke threads 22
times on three nodes, and a wake-up costs 15 to 40 µs of CPU on a virtual machine. Entries are now about a
quarter cheaper under load, but **a commit is hardly faster**, and the aim is missed.

All figures are single runs on 32-core AMD EPYC virtual machines, with three nodes on one disk.

## Where the time goes

Timestamps at each hop, in a throwaway build. `mix.json` with 16 clients and 50,000 entities, 12 cores of a
quiet machine, six shards: 6,090 commits/s in 3,690 entries and 6,650 syncs.

| From, to | Median µs |
| --- | --- |
| The lane proposes; the library's intake thread sends | 55 |
| The follower's socket thread has it | 112 |
| Its log thread has it | 70 |
| It is durable: 275 for the sync, and the rest waiting for the one before | 429 |
| The leader's socket thread has the acknowledgement | 105 |
| The library's apply thread has the entry | 55 |
| The lane has it | 44 |
| The whole way | 1,046 |
| The client's commit | 1,815 |

The leader's own copy is durable after 635 µs, so it already overlaps. With twelve shards nearly every commit
has its own entry (5,000 a second), and the whole way took 1,285 µs.

## What was changed

- **The intake thread sends.** The library's pool is ours, and now runs that one job in place.
- **Small frames are written by their sender**, not by the event loop.
- **A spare follower gets joined appends.** Without this: 5,790 commits/s at 886 per core-second, against
  6,090 at 1,023. When the other follower stalls, a commit can wait up to 4 ms longer.
- **Followers hear of commits every 6 ms**, which spares their apply thread and lane most wake-ups.
- **A sync wakes only its own callers**, together, and the next writer first.

A throwaway driver proposed 300 bytes at random times to three groups, with an empty state machine. Both
versions ran side by side on overloaded cores. CPU is summed over the nodes.

| Entries/s | Wake-ups | CPU, µs | Median, µs |
| --- | --- | --- | --- |
| 1,000 | 24.4 → 18.9 | 814 → 683 | 585 → 510 |
| 6,000 | 15.4 → 10.5 | 404 → 295 | 718 → 686 |

On the quiet machine, with a few unrelated commits between the two versions:

| `mix.json` | Commits/s | Per core-second | Edit p99, ms |
| --- | --- | --- | --- |
| 16 clients | 5,620 → 5,410 | 858 → 953 | 6.8 → 4.9 |
| 128 clients | 24,600 → 26,600 | 3,130 → 3,590 | 10.4 → 8.0 |

## The library's share

Shares of the nodes' CPU without the JIT compiler, on overloaded cores, with twelve shards whose lanes did not
yet linger at that rate:

| Where | 16 clients | 30,000 commits/s |
| --- | --- | --- |
| The library's own code | 6% | 5% |
| Its three rings: parking and waking their threads | 14% | 14% |
| Its log threads waiting for each other's sync | 8% | 8% |
| Writing and syncing | 8% | 6% |
| Sockets and TLS, calls between lanes included | 16% | 15% |
| Our adapters, and waking the lanes | 6% | 4% |
| All of it | 57% | 53% |

So the library and its threads take about 27%, and the three hops into them about 180 µs. Version 1.4.1 builds
its rings in private code, with fixed threads and wait strategies. Replacing them by reflection would be a
modification in all but name, and was not tried. The lever that remains is fewer entries.

## Tried, or ruled out

| Idea | Finding |
| --- | --- |
| `O_DIRECT`, `O_DSYNC` | For 700 bytes: 162 to 179 µs in all four combinations, and 39 to 46 µs of CPU. For 100 KB, direct I/O halves the CPU (50 µs against 107), which is 3% of a core at 50 MB/s. Not worth losing the page cache |
| Fewer copies | The guess was that bytes would count. With 40 KB entries, copying and clearing arrays was about 3% of the driver's profile, so the copies stay |
| TLS | It is BoringSSL with AES-GCM in hardware; encryption was under 1% of that profile |
| One entry in flight for a shard instead of two | 40% fewer entries, but 5,160 commits/s instead of 6,090 |
| Followers that hold their reply instead of blocking in the sync | By estimate, one wake-up in thirteen. Not built |

## Checkpoints and stalls

One spare segment was laid out every 250 ms, and none during a flush, so a log faster than 32 MB/s fell back
to files that grow with every sync. Spares now have their own worker, multiply when the log outruns them, and
are synced 1 MiB at a time. Rounds are up to 256 MiB. These were reasoned, not measured alone. Afterwards, in
20 s at 50,000 commits/s, 39 of about 80,000 syncs took over 8 ms, and the longest 21 ms. The edits' p99.9 of
98 ms in that run therefore has other causes.

## Idle

Nodes with 24 replicas, one core and a 256 MB heap, 70 to 90 s after their start: 284 to 296 MB, and 2.2% of a
core besides the JIT compiler, which still took 1.7%. The replication layer alone takes about 2% in the driver,
as before. Its heartbeats pass through a static pool of the library's.
