# Sockets on the lanes

## The problem

A client's message was read on a gRPC thread, handled on a lane, and answered by the gRPC thread again. A frame between
nodes did the same with a thread of the transport. At the night's 342 commits a second for each node nearly every
hand-over wakes a sleeping thread. `Shortcut` spared some of them by writing to Netty's descriptor from other threads,
with a rule about bursts to decide when.

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Whose loop? | The lane's own, which calls Netty's `ManualIoEventLoop` once a turn | Netty's loop with the lane's tasks in its queue. It swallows what a task throws, where a node must halt, and each timeout would be an entry in its heap |
| Which connection carries an answer? | The one that the call came on | The answering lane's own. That may be half open after a partition, and the caller would not hear that its answer was lost |
| How does an accepted socket find its lane? | It moves once, after the peer's first frame or the client's first headers | A port for each lane, which firewalls would have to know |
| Who notices a dead client? | The kernel, after about two minutes | gRPC's pings, whose timer stays on the loop that accepted the connection. The price: a frozen client whose kernel still answers keeps its connection. Its transactions still end with their lease |

A turn runs tasks for at most a millisecond. After one that ran over, the sockets are read before any timeout fires, so a
lane that was stuck does not call a healthy peer unreachable. A node counts as reached again as soon as any frame comes from
it, since the lane whose dial failed may never dial again.

## Measured

Six nodes on five cores of a shared virtual machine, the night at 2,052 commits a second with 500 bytes of content, 20 s after
a warm-up of 15 s. Both sides have the project's own consensus. Each row is one run, minutes apart, and the machine's speed
drifted by a third within the hour, so only the wake-ups can be trusted.

| Compiler | Sockets | Wake-ups a commit | µs a commit on lanes and network threads | µs in all |
| --- | --- | --- | --- | --- |
| First tier only | On their own threads | 7.6 | 1,780 | 2,281 |
| | On the lanes (with a profiler attached) | 3.7 | 1,681 | 2,297 |
| Both tiers, cores saturated | On their own threads | 3.3 | 1,115 | 2,368 |
| | On the lanes | 1.3 | 892 | 2,404 |

I expected the cost to follow the wake-ups. They halved, and the total did not move in these runs. The cores were nearly
full, where a wake-up is cheap, and what the lanes saved went to the [compiler](compiler.md) or to more syncs of the log.
The gain on a machine with idle cores, and on saturated nodes of four cores, has not been measured against the old threads.

With the forks packed and less inlining, one client for each of 30 branches cost 2,116 µs a commit (with a profiler attached),
and one client for all 1,726: a factor of 1.23, in one pair of runs. On the data lanes of the former:

| Share | Work |
| --- | --- |
| 53% | Tasks: sessions, consensus, applying |
| 16% | gRPC, reading and writing, with the requests' parsing |
| 14% | Peers' frames, with TLS |
| 14% | System calls for sockets (`writev`, `send`, `recv`, `epoll_pwait2`), partly within the two rows above |
| 1% | A fiber for each batch, since removed |

Most of the remaining wake-ups are the log's: 4.0 of 6.8 a commit were the thread that syncs it.

## What it costs

- A pair of nodes has up to four connections for each lane, instead of four.
- A stuck lane reads nothing. If its sockets stay full for 2 s, the senders' kernels drop those connections.
- gRPC's health service shares its connection's lane. `/health` and `/metrics` do not.
- Large requests are parsed on a lane.

The control lane keeps its thread. It took 0.3 wake-ups a commit, and it keeps the catalog and `/metrics` apart from a data
lane's overload. A node with a single lane was not measured.
