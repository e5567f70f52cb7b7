# Our code against its libraries' source

> Partly replaced. The parts on Raft are about SOFAJRaft, which [a consensus of our own](consensus.md) has replaced, and `Shortcut` went with [sockets on the lanes](sockets-on-lanes.md).

**Problem.** We replace much of SOFAJRaft (storage, timers, pools, transport), hand RocksDB bytes that we
encode ourselves, write to a socket behind Netty's back, and use gRPC below its stubs. The simulation
replaces all four, so it cannot find a broken contract with any of them.

## What was read

We could not get the sources jars of RocksDB, gRPC or Netty. "Decompiled" means the jar that we ship, read
through Vineflower: exact, but without its comments. Only the parts named were read, and of long classes
only the methods on our paths.

| Library | Source | Parts |
| --- | --- | --- |
| SOFAJRaft 1.4.1 | Its sources jar | `NodeImpl`, `Replicator`, `LogManagerImpl`, `BallotBox`, `FSMCallerImpl`, `IteratorImpl`, `SnapshotExecutorImpl`, `AbstractClientService` |
| grpc-java 1.85.1, server | Decompiled | `NettyServer`, `NettyServerTransport`, `NettyServerHandler`, the handshake in `ServerImpl`, `MessageDeframer`, `KeepAliveEnforcer`, the `ServerBootstrap` that it shades. `ServerCallImpl` only in another revision |
| grpc-java 1.85.1, client | Decompiled | `NettyClientHandler`; retries, idling and back-off in `ManagedChannelImpl`; `PickFirstLoadBalancer`; the statuses of HTTP/2's errors |
| grpcio 1.80.0 | Its Python source | The sender of a stream, and the closing of a channel. Of the C core, only what other revisions' headers say of `grpc.enable_retries` |
| Netty 4.2.21 | Decompiled | The timeout, close and removal of `SslHandler`; the choice of a TLS provider |
| JDK 25 | Its sources | The size check in `SSLEngineImpl.wrap`; the HTTP server's limit on connections |
| RocksDB 11.8.1, Java | Decompiled | Who owns iterators, slices and column handles; `RocksDB`'s loading, flush and close; the tables' default options |
| RocksDB, C++ | Other revisions, some years old | The batch format in `write_batch.cc`, seeks in `block_based_table_iterator.cc`, `error_handler.cc`, `sst_file_manager_impl.cc`, `blob_file_cache.cc`, pull requests 4023, 10773 and 11148 on atomic flush |

Not read: RocksDB's JNI layer, BoringSSL and its engine, and Netty's allocator and outbound buffer. The reference
counts and the writability checks in `transport` were reviewed on our side only. We ingest no files into RocksDB.

Since the C++ was not of our version, the store itself was tried:

| Done to the store | Result |
| --- | --- |
| A table deleted, cut short or with a flipped bit; `CURRENT` deleted or cut short; a flipped bit in the manifest | Corruption when it opens, so the node refills |
| A blob file cut short or with a flipped bit | Corruption when it is read; the same |
| A blob file or the manifest deleted; `CURRENT` naming no manifest | An I/O error, so the node exits and needs its folder moved away |
| The manifest cut short | **It opens, in an earlier state.** `MemberStartup` compares that with the index that the log knows to be flushed |
| The disk fills in a flush, or in a compaction | That flush, or the next, throws |

## Mismatches

| The library | What followed | Now |
| --- | --- | --- |
| `LogManagerImpl.getEntry` checks the index under its lock, and reads the storage after it. A missing entry is corruption. | A checkpoint between the two would halt a leader that was feeding a laggard. Never seen in a run; `SnapshotTest` stages it. | A dropped entry has a stand-in of term 0. An append that holds one fails unsent, and the library turns to a snapshot. |
| `electSelf` raises the term, unlocks, waits for the disk, and only then stores the term. | Meanwhile the member can acknowledge a rival's entries of that term, crash, and return in the old one. Never seen either. | An entry of a higher term stores that term first. |
| RocksDB keeps every file open that it has read, blob files too, and our compactions merge none of those. | 1,500 flushes of content held 3,194 descriptors, half of them for blobs. A node would run out in time. | A quarter of the process's limit, though the tables that it found at its start stay open. |
| gRPC has no bound on connections, and waits 120 s for a handshake. Netty waits 10 s, for any number. | Silent connections could take the descriptors of the store and the peers. | `Lobby` and `Connections`. With a limit of 1,024 files and 3,000 silent connections to each node, nodes held at most 422, and old and new clients committed. |
| After a message over the limit, gRPC reports a cancellation and queues its own status. | We closed the call too. Our `CANCELLED` displaced that status, or followed it and drew a `GOAWAY` for the whole connection. | A call that gRPC has ended is not closed. |
| Such a message resets a stream that has already sent headers. | A read with an id of 100 MiB ended all transactions of its client, at every retry, and raised `Unavailable`. | The clients refuse a request over 95 MiB. |
| gRPC does not tell a call that was never sent from one whose answer was lost. | The Java client raised `OutcomeUnknown` for a refused connection. Both did for a refusal of too many streams, which lacked our trailer. | A change waits for the session's greeting. Every such refusal has the trailer. |
| gRPC buffers every reply that it is given, and a call's status queues behind them. | Clients that did not read held memory without bound, and closing their calls would have freed none. | `Outflow` counts it and resets the slowest streams. The only public way to a reset is to cancel the call's context with a `TimeoutException`. |
| The message limit is the server's, not a service's, and the stream limit is for one connection. | The health service, which needs no token, read up to 96 MiB for each call. | 1 KiB for it, and a count of streams over all connections. |
| Netty falls back to the JDK's TLS if BoringSSL does not load, and that wants room for a full record at every `wrap`. | Each use of the `Shortcut` would have closed its connection. Never seen. | BoringSSL is demanded, so the node would not start. |
| The JDK's common pool has one thread on two cores, and `delayedExecutor` and `HttpClient.sendAsync` finish on it. | A program that occupied it stalled the client's retries, past any timeout. The tests hung on two cores for a like reason, which is how it was found. | The client has a pool of its own. |

Fixes that were not kept:

- Dropped entries stayed readable for 250 ms, which only made the race rarer. Waiting for the library's readers to
  pass would need its private locks.
- Given the bound on files when it opens, RocksDB no longer noticed a missing table. It is set just afterwards.
- A bound on the number of streams alone, for the replies. At 8 MiB each, a number that protects the heap is too
  small for real clients.
- Refusing the newest connection lets silent ones lock everybody out, and a deadline for showing a token would cut
  off watchers of the health. Neither was built.

## Suspicions that were wrong

- *Held appends point into a buffer that the library recycles.* It recycles in the reply's closure, and
  a cancelled future does not run that closure.
- *`cancel(true)` on the library's timers interrupts a thread, which would close the log's file channel.*
  Our timers are the transport loop's, whose futures do not interrupt.
- *The library changes a `LogId` that we cache when it truncates.* It does, but we drop that entry first.
- *A delayed or stale commit index is unsafe.* A follower caps it at the entries that it has just matched.
- *A kept RocksDB iterator ignores a changed upper bound.* A seek checks the bound again, also within one block.
- *A range delete whose end lies before its start fails the whole batch.* It does, but no caller can make one.
- *A compaction without room is a "soft" error, so the node would run on until its writes stall for ever.* It is
  soft, but without RocksDB's own log the next flush fails.
- *gRPC sends a commit again by itself.* Both clients turn retries off, and that includes the transparent ones.
- *`NO_SIDE_EFFECTS` makes grpc-java send `GET`, which its server refuses.* Its Netty channel never does.
- *The clients' pings draw `too_many_pings`.* Theirs are empty batches, not HTTP/2's, and neither sets a keepalive.
- *Back-off keeps a client from a node that is back for up to two minutes.* Java resets it with each new session, and
  Python makes a new channel. Java's first session after the reset still fails with the old error.

## Left

- SOFAJRaft never forgets a group's pool, so each destroyed replica leaves one small object.
- Blob files are merged only when 35% of their bytes are dead, so their number grows with the flushes of content.
- gRPC takes in up to 4 MiB on a stream that we have not asked to read, as while its token is checked. `Intake`
  does not see those bytes. Nor is the rate of a client's resets bounded.
- 256 silent connections keep others from the console and the metrics, for about 30 s each time.
