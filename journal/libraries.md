# Our code against its libraries' source

**Problem.** We replace much of SOFAJRaft (storage, timers, pools, transport), hand RocksDB bytes that we
encode ourselves, and use gRPC below its stubs. The simulation replaces all three, so it cannot find a
broken contract with any of them.

## What was read

| Library | Source | Parts |
| --- | --- | --- |
| SOFAJRaft 1.4.1 | Its sources jar | `NodeImpl`, `Replicator`, `LogManagerImpl`, `BallotBox`, `FSMCallerImpl`, `SnapshotExecutorImpl` |
| grpc-java | Other revisions of its repository; we could not get the sources of 1.85.1 | `ServerImpl`, `ServerCallImpl`, `MessageDeframer`, an old `NettyServerHandler` |
| RocksDB | The same, for 11.8.1 | The batch format in `write_batch.cc`, seeks in `block_based_table_iterator.cc`, pull requests 4023, 10773 and 11148 on atomic flush |

So what we rely on in gRPC is pinned by `GrpcServerTest`, not by the reading. Netty, gRPC's client side
and RocksDB's Java binding were not read.

## Mismatches

| The library | What followed | Now |
| --- | --- | --- |
| `LogManagerImpl.getEntry` checks the index under its lock, and reads the storage after it. A missing entry is corruption. | A checkpoint between the two would halt a leader that was feeding a laggard. Never seen in a run. | Dropped entries stay readable until their segments are released, about 250 ms later. A thread that stalls for longer can still meet it. |
| `electSelf` raises the term, unlocks, waits for the disk, and only then stores the term. | Meanwhile the member can acknowledge a rival's entries of that term, crash, and return in the old one. Never seen either. | An entry of a higher term stores that term first. |
| gRPC buffers every reply that it is given, and a call's status queues behind them. | Clients that did not read held memory without bound, and closing their calls would have freed none. | `Outflow` counts it and resets the slowest streams. The only public way to a reset is to cancel the call's context with a `TimeoutException`. |
| The message limit is the server's, not a service's, and the stream limit is for one connection. | The health service, which needs no token, read up to 96 MiB for each call. | 1 KiB for it, and a count of streams over all connections. |
| The JDK's common pool has one thread on two cores, and `delayedExecutor` and `HttpClient.sendAsync` finish on it. | A program that occupied it stalled the client's retries, past any timeout. The tests hung on two cores for a like reason, which is how it was found. | The client has a pool of its own. |

A bound on the number of streams alone was the first idea for the replies. At 8 MiB each, a number
that protects the heap is too small for real clients.

## Suspicions that were wrong

- *Held appends point into a buffer that the library recycles.* It recycles in the reply's closure, and
  a cancelled future does not run that closure.
- *`cancel(true)` on the library's timers interrupts a thread, which would close the log's file channel.*
  Our timers are the transport loop's, whose futures do not interrupt.
- *The library changes a `LogId` that we cache when it truncates.* It does, but we drop that entry first.
- *A delayed or stale commit index is unsafe.* A follower caps it at the entries that it has just matched.
- *A kept RocksDB iterator ignores a changed upper bound.* A seek checks the bound again, also within one block.
- *A range delete whose end lies before its start fails the whole batch.* It does, but no caller can make one.

## Left

- The library never forgets a group's pool, so each destroyed replica leaves one small object.
- The number of clients' connections is bounded only by the process's descriptors.
