# Large commits and memory

> Partly replaced. The separate bounds are now [one budget](heap-budget.md). Booking room on the replicas remains.

## The problem

Each lane bounded its own buffered edits, and nothing bounded messages or how much was committed at once.
Sixteen clients each committed 60 MiB to three nodes, with a timeout of 10 s: to `main` and to a fork
each, in entities of 15 MiB and of 512 KiB. Other work kept the machine busy, so the times are rough.

| Step | Heaps of 1 GiB | Heaps of 8 GiB |
| --- | --- | --- |
| As it was | Two nodes out of memory in the first round, none acknowledged | 52 of 64 acknowledged, 6 refused, 6 unknown; a small commit waited 6.9 s |
| One allowance for a node's lanes, and commits in turn | One node out of memory, in the rounds on forks | Not run |
| Room booked on the replicas too | 26 of 64 acknowledged, the rest refused within 2.7 s; 0.6 s | 60 acknowledged, 4 refused after 7 to 9 s, the client's retries included; 3.4 s |

After the last step no outcome was unknown, and no leader was lost.

## Choices

**Why the gateway's bound was not enough.** I expected it to be. But three gateways with one commit each
put three on every replica, and a follower cannot refuse an entry. A bound at the leaders has the same
flaw. Refusing commits above a share of the heap would have broken the promise of 64 MiB on small nodes,
where one at a time fits. So a commit that brings a node 4 MiB or more books room there first, node by
node in one order. A node that does not answer is passed over: the booking guards memory, not correctness.

One 60 MiB commit at a time still took a heap of 1 GiB to about 830 MiB. Fewer copies on the way to the
store would be the next gain.

**Messages.** gRPC assembles a message before the server sees it, and cannot be paused halfway. Its stream
tracer does report the bytes as they come, so they are counted there, and the call that passes the bound
is ended. Asking for no further messages instead would also have stopped pings and small requests, and
clients would have taken the node for dead. A small batch costs a few uncontended locks and two atomic additions.
