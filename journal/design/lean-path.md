# A shorter path for a request

## The problem

A weak edit and its read took about 80 µs of logic on a packed leader, between the parsed request and the log, and allocated 44 KB on all
replicas. The floor is a few µs. The profile was flat: no method of ours had 1% by itself. Calls on one lane went the way of calls between nodes,
with a message, a second fiber and a timeout, and a blind edit built all that an edit which reads would need.

## What was built

| Change | What it removes |
| --- | --- |
| `Replica.get` answers a client's read from the rows, or says that it cannot | A `ReadRequest` built twice, the choice of a replica, a fiber and a timeout. After a disk read, also a second copy of each row, which had been fetched once only to see that it was there |
| `ShardLeader.commit` is a step that returns a promise (`Rpc.serveSteps`) | A fiber, the copy of its stack, and a wake-up. A commit gets a fiber only to wait for a lock or the disk, or if it has conditions or over 64 entities |
| A read at or below the safe stamp skips the lock table | A `ReadWriteSet` for nearly every read on a busy leader |
| A commit makes its basis when an edit first reads, and a plan has one table of entities in place of three | A `StrongSnapshot`, its `Leases`, a second `Claim` and several maps |
| `ReadWriteSet` is a sorted array. `Bag` holds the locks and open transactions, and `SteadyMap` what is in flight | Two hash maps and two identity hashes for a commit, and tables that shrank and grew with every batch |
| `Writes` packs a commit's records once | A `Version` for each record in the request, in the entry and on each follower |
| `ReplyDraft` and `ReplyBatch` write themselves to gRPC's buffer | Three messages and a set of unknown fields for a reply |
| `EmptyFlushes` | A pass through TLS after every read of a client's socket: 4 of 436 parts of a leader's profile in the night |
| Keys are read through `VarHandle`s | 2 KB of `ByteBuffer`s, which the compiler does not remove when it inlines little |

## What it gained

`packed.json` on a virtual machine of 8 cores whose speed drifted. Saturated runs of the unchanged build cost 70, 134 and 165 µs a commit within
half an hour, so runs in turn say nothing. The old and the new build therefore ran side by side on the same cores, at 3,500 commits a second each,
three times, under a sampling profiler. The new build also had other changes, to the log and to the heap's first size.

| For a commit and its read, on all replicas | µs, old | µs, new | KB, old | KB, new |
| --- | --- | --- | --- | --- |
| Session, commit and read logic | 83, 83, 73 | 62, 75, 68 | 18.9, 18.5, 19.4 | 11.6, 12.3, 12.5 |
| Applying, without rows and store | 17, 15, 15 | 12, 15, 13 | 4.7, 4.4, 4.4 | 3.0, 3.2, 3.2 |
| Rows | 44, 38, 41 | 29, 39, 37 | 6.8, 5.4, 5.9 | 3.5, 5.3, 4.2 |
| Replying, up to gRPC's queue | 11, 9, 10 | 10, 9, 7 | 1.0, 1.0, 1.1 | 0.8, 1.1, 0.9 |
| Parsing requests, which did not change | 14, 15, 13 | 15, 19, 17 | 2.7, 2.6, 2.7 | 2.6, 2.7, 2.6 |
| All | 520, 506, 475 | 452, 533, 468 | 44.5, 42.1, 43.8 | 31.5, 34.7, 34.9 |

So the logic costs 8 to 25% less, and 30% less if it is measured against the parsing in the same run. Allocation fell by a fifth. The gain in the total is within the noise.
The first five changes and the keys, without `SteadyMap`, took allocation from 45.0 to 33.7 KB, and the replies to 31.9, in single runs at 5,000 a second. The packing
added nothing that showed for commits of one edit. I did not separate the changes further.

## Wrong guesses

- I expected the second fiber and the messages to be most of the cost. They were about a quarter. The rest is spread over code that runs cold, and over cache misses
  in the row cache, the inherited cache and the catalog.
- I suspected the memory account and the look-up of the branch's row. In the profile each had about 1 µs at most. The row is now looked up once for each version of the catalog.
- Packing the content with the records would be simpler. But it copies the content once more on the gateway, and by the accounts a node with a heap of 512 MiB could then no
  longer take the 64 MiB that a transaction may have. So content stays beside the records.

## What is left

| Where | µs | KB | What it would take |
| --- | --- | --- | --- |
| Clients' sockets, in the kernel | 50 | | Fewer packets. With 64 clients nearly every reply is one |
| HTTP/2 and gRPC's framing | about 35 | 1 | Plain frames for the session's stream |
| Parsing requests | 15 | 2.6 | A decoder of our own. It would still have to build the `Edit`s, so I estimated a third and did not build it |
| Copies of an entity: out of two caches, joined, merged, encoded | | about 6 | Merging from the caches' own memory straight into the reply |
| The stack of the request's one fiber | about 2 | 1.5 | A commit that goes on in a callback |

`ReadRequest` still has all its fields. Strong reads, reads of content, reads of over 16 spans and all reads from other nodes use it, beside the jobs.

A replica still checks and applies a large commit in one piece. Checking in slices under a lock is simple, but applying takes as long, and to slice that the log
would have to accept a state machine that answers later. I built neither, and did not time such a commit again.
