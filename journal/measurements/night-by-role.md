# The night's cost, by role and stage

This profile of 73a6c7bf decided where the work on the night began. `real-night.json` ran on 9 nodes, which shared 4 cores of a busy virtual machine with the generator:
1,500 commits a second, 36 forks and 180,000 entities. async-profiler sampled every node for 40 s, after 200 s of warm-up. It is one run. At 2,400 commits a second those cores tipped over
while the JIT compiler ran, and the work spread over all nine nodes.

That is half of the night's load for each node, on one half-loaded leader. So what is paid for each node or each beat weighs about twice as much as in the 745 µs that 18 nodes cost.

| µs a commit | The leader | Its 2 followers | 2 nodes that serve `main` | 4 others | All |
| --- | --- | --- | --- | --- | --- |
| Clients' gRPC, without TLS | 96 | 7 | 8 | 14 | 126 |
| Session, commit and read logic | 65 | 3 | 2 | 8 | 79 |
| Applying | 18 | 16 | 4 | 8 | 46 |
| Raft | 20 | 31 | 8 | 17 | 76 |
| Log syncs | 37 | 53 | 10 | 23 | 123 |
| Peers' sockets and TLS | 42 | 37 | 39 | 26 | 144 |
| Sleeping and waking | 22 | 24 | 34 | 21 | 100 |
| Inherited reads: the store's look-up | 20 | 1 | 45 | 3 | 69 |
| Inherited reads: the caller, its cache and walks | 35 | 0 | 0 | 1 | 36 |
| Parsing and answering calls | 4 | 3 | 20 | 10 | 36 |
| Control lanes | 5 | 11 | 17 | 46 | 79 |
| The collector | 5 | 2 | 2 | 14 | 23 |
| The scrubber | 3 | 5 | 3 | 6 | 16 |
| The store's threads | 6 | 12 | 0 | 1 | 18 |
| The JIT compiler | 8 | 15 | 18 | 40 | 82 |
| All, with smaller items | 393 | 225 | 218 | 252 | 1,087 |

- A remote read costs about 200 µs on both nodes. Half of that is packets and wake-ups, which no faster code removes.
- The three members of the catalog have 46 of the control lanes' 79, for five forks and five deletions a second. That does not grow with the cluster.
- A node that only holds its part of `main` takes 6% of a core, without the compiler.

## Counts

| For each commit | |
| --- | --- |
| Packets that reach nodes from clients; their bare acknowledgements | 2.0; 0.5 |
| From peers; their bare acknowledgements | 2.3; 0.7 |
| Remote reads, in a shorter run at 1,000 commits a second | 0.99 |
| The same without walks | 0.82 |
| Without work on `main` too | 0.80 |
| Without walks, with forks three deep | 0.80 |

The leader holds a third of `main` here, so the 0.80 are 1.2 misses. A commit and its read look up about 2.3 entities.

A model with the real `ByteCache` and the benchmark's skew gives the share of look-ups that miss at other sizes, for one leader at 6,300 look-ups a second:

| Entities | First minute | Fourth | Twentieth |
| --- | --- | --- | --- |
| 360,000 | 44% | 44% | |
| 24 million | 45% | 38% | 34% |

At 24 million entities the cache takes minutes to fill. So of the 2.4 remote reads a commit on 600 nodes, about 1.0 were for single entities. By elimination the other 1.4 were walks,
whose levels go to as many shards as they have entities.
