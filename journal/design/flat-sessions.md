# Sessions as flat frames

## The problem

Most packets from a scenario carry one small request. In a profile of `packed.json`, gRPC, HTTP/2 and Netty's pipeline took 23 of the leaders' 198 µs a commit, as much as the system calls under them.
In the clients they cost more, since gRPC writes and reads only on threads of its own: a blocking call was two hand-overs before any work was done.

The benchmark hid part of this. Its clients used no TLS on loopback, and never blocked. Commit ef4a378d corrected that and changed nothing in the store, so it is the baseline, "today", of all figures on this page.

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How does a session share the port with gRPC? | Four bytes in the clear, ahead of TLS | ALPN. It needs the handshake before the choice, and gRPC must own its TLS engine, so we would have had to parse the ClientHello. A cluster on loopback has no TLS at all. A port of its own would have to pass every firewall |
| The encoding | Protobuf's, as it was | Packed structs. A prototype in Python gained 20 of 400 µs |
| When is memory drawn for a frame? | As it arrives, in steps of four times | By its length. Four garbled bytes would then hold 192 MiB |
| How does the node say why it ends a session? | A last frame, after which it discards input for up to 5 s | Closing at once. With unread input the kernel sends a reset, which may destroy the frame |
| What keeps Python's transactions open while compiled code holds the interpreter? | gRPC's pings on a second connection, which the session names | TCP keepalive. The kernel answers for a stopped process too, whose transactions would then hold garbage for 24 hours |
| Who reads the Java client's socket? | The earliest of the threads that block on it, or else the I/O thread | Always the I/O thread, which is two more wake-ups. Always a caller, which would run other threads' callbacks under that caller's locks |

The I/O thread does not listen again after each blocking call: the JDK applies a change of interest only at the next `select`, so each change would wake it. It stays deaf until it has a call of its own, and looks at the socket on its 50 ms tick.

gRPC's stream feeds the same `ClientSession`. It lost three workarounds: moving its connection to the session's lane, suppressing empty flushes, and replies that wrote themselves into its buffers.

## Measured

Today (ef4a378d) and ac3efe3f ran in turn, three times, with fresh seeds, on a virtual machine of 32 EPYC cores. The three clusters of a run were side by side on one disk, with 50,000 entities, and were measured for 15 s after 45 s, so the compiler was still at work.
The later commit also has the [beat of 6 ms](pace.md) and unrelated fixes, so the frames were not timed alone; a prototype of them alone had gained 14%. In the third pair the host was overbooked: the processors waited for 60 and 165 s, against under 3 s in the others.
All checks passed, and nothing was refused.

| | Today | Flat sessions |
| --- | --- | --- |
| `packed.json`: the nodes' µs a commit | 300; 215; 313 | 193; 194; 308 |
| The same: the generator's µs a commit | 245; 222; 298 | 193; 192; 289 |
| The same: edit p99, ms | 23; 12; 19 | 13; 14; 92 |
| One waiting client: commits a second | 442; 460; 296 | 647; 703; 237 |
| The same: its µs a commit | 751; 750; 1,113 | 359; 318; 1,093 |
| 16 waiting clients: commits a second | 4,780; 7,570; 4,560 | 8,690; 8,720; 3,320 |

## What it costs

- A session over gRPC now changes threads twice for each message, unless its connection happens to be on its lane. That was not timed.
- A proxy that ends TLS or speaks HTTP/2 cannot carry the clients' sessions. One that forwards TCP can.
- A client has a second connection to a node while it makes unary calls there. Java closes that after 20 idle seconds, since nothing pings it any more.
- A client of this release cannot open a session on a node of 0.3.2. Older clients work with newer nodes.
- Between a thread's blocking calls, the Java client hears of a closed connection or a draining node up to 50 ms late.

## The warm-up

The [scratch cluster](cold-nodes.md) stays, and its users now speak this protocol. In a profile of the night on nine small nodes, from before this change, the compiler still took 82 of 1,087 µs a commit after 200 s,
and gRPC was an eighth of the whole. Taking that eighth away does not make a cold leader fast. A node's entry into a busy cluster was not timed again without the warm-up.
