# What a call costs the Java client

**Problem.** The client and the generator together took 36 µs of CPU an operation, so four cores could not offer the
night's load. We expected the decoding of links to be the cause. At 30,000 operations a second the profile said
otherwise: two thirds of the running threads' time went to system calls, wake-ups and gRPC's work for each message,
and messages held few requests each, because the I/O thread woke for the first request of a burst.

## Options

The cluster figures are from an otherwise idle machine: 3 nodes on 12 cores, the generator on 4, `mix.json` on
30,000 entities. The variants took turns for 0.8 s each in one process, and each figure is a median of 5 to 7 turns.

| Open loop, 140,000 operations/s | Client µs an operation | Read p50, ms |
| --- | --- | --- |
| 3 I/O threads that never wait | 15.5 | 2.1 |
| Rounds of up to 0.5 ms | 14.1 | 2.3 |
| Up to 1 ms | 12.2 | 3.1 |
| Up to 2 ms | 11.2 | 4.6 |
| **Up to 1 ms, 2 threads** | 11.2 | 3.7 |

The nodes' cost stayed between 66 and 70 µs throughout, so our guess that larger messages would help them much was wrong.

| Blocking clients, commits/s | 16, two runs | 128 |
| --- | --- | --- |
| 3 I/O threads | 6,900; 7,000 | 33,300 |
| The same, clients on platform threads and not virtual ones | 7,000; 7,600 | 29,100 |
| 3 threads that poll for 0.2 ms after waking a caller | 7,500; 7,900 | 32,700 |
| The same, yielding as they poll | 6,700; 7,600 | 29,800 |
| 2 threads | | 33,900 |
| 1 thread | 7,300; 7,400 | 29,500 |
| 1 thread that polls | 7,800; 8,000 | |

We chose 2 threads on 4 cores, polling without a yield; that very pair was not among the variants. Polling gains about
a tenth with 16 clients, and takes a read from 0.37 to 0.32 ms. It costs up to 40% more CPU there, and on overbooked
cores it lost 13% with 3 threads and nothing with one. So it starts only under a steady stream of blocked callers.

Writing from the caller's own thread would save the same wake-up without polling. gRPC's transport writes only on its
event loop, so that needs an HTTP/2 of our own, and was not built: against a stub, a whole read takes 0.08 to 0.15 ms,
and the rest of the 0.32 is the node's.

## Decoding

Replies go straight into the user's records, and types, prop names and a page's source share their strings. Nothing is
lazy, so the benchmark decodes every link, as PostgreSQL's driver does. Against stubs that return 30 links a read,
at 260,000 operations a second, this and the rounds together took 9.9 µs down to 7.5 (to 5.4 when other load made the batches larger).
What remains is flat: a fifth decoding, a fifth making the calls, and nothing else above a seventh.

## The generator's heap

With a growing heap, 8% of the generator's time went to first touches of fresh pages. A backlog made it grow
further, with pauses of up to 750 ms that made the backlog worse. The young generation is now fixed at 512 MB, and a
pause takes about 5 ms.

## Many clients, and their timers

A scenario's client has about 140 calls a second, so nothing is batched, and wake-ups are all. On 1,000 nodes a generator with 94 such clients [was as busy at 3,000 commits a second as at 19,000](test-rig.md#why-the-generators-were-full).

- **Each client had its own I/O threads.** Now all clients of a process share one for two cores. They keep their own connections, routes and caches.
- **Netty's loop spins before a timer.** It rounds its wait to the nearest millisecond, and polls if that is none. The watch for stalls sets a timer every 8 ms. In one profile with shared threads the spinning was over half of their time. The loop now rounds up.
- Each session had a tick of its own. A thread's sessions now share one. All rows below have that.

The whole test's mix at 3,200 commits a second from 94 clients on four cores, to three nodes with TLS. The four variants ran side by side on a quiet AMD EPYC machine, six times.

| | Client µs a commit, median and range | Edit p99, ms |
| --- | --- | --- |
| Threads for each client | 530; 473 to 603 | 21 to 34 |
| Without the spinning | 446; 379 to 542 | 21 to 35 |
| Shared threads | 223; 201 to 272 | 22 to 60 |
| **Both** | 237; 202 to 267 | 21 to 33 |

So a process with one client gains a sixth, and one with many over half. With shared threads the rounding gained nothing in these runs, against what the profile had promised.
The rest is flat: the kernel's writes, reads and waits are 39%, and sealing with TLS 9%.

**The packets did not fall**: the nodes received 3.0 to 3.5 for a commit in all variants. Across machines a light client sent 1.2 and received 1.03 for an operation, and the floor is one each way. Less needs calls to wait for company, and a client's come 7 ms apart.
