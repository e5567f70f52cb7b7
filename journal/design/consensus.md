# A consensus of our own

> Extended. Quiet groups now also [send entries only where needed](thrift.md) and no longer announce each commit, and idle ones [rest](rest.md).

## The problem

At 342 commits a second for each node, a commit cost about 25 wake-ups of threads, most of them inside SOFAJRaft: its intake,
log, replicator and apply threads each took a turn. The library also could not run in the simulation, which used a stand-in.

## The design

- The core is a step function without threads, clocks or I/O. A lane calls it, and sends what it returns at the end of the turn.
- Storage is asynchronous. The core is told when a write is durable, and only then acknowledges, votes or counts itself.
- Heartbeats of all groups on a lane share a packet, and followers learn of a commit with the next entry or heartbeat.
- While entries come often, only the followers that a commit needs get each at once. The others get several together.

[Replication](../../docs/design/replication.md) has the rules, and [Checking our own consensus](checking-consensus.md) the evidence.

## Against the library

The bar was a night 1.25 times cheaper than the library's, with packing, batching and the caches on both sides. The library's
side was commit ef56685 with those added. It is not on main's line of history; ef56685 is the last commit there that has the library.

18 nodes on 28 cores of one AMD EPYC virtual machine, 6,156 commits a second, 720,000 entities with 500 bytes of content,
three runs of each in turn. Every run held the limits and passed its checks. Commits per core-second:

| Ours has | Library | Ours | Ratio of the medians |
| --- | --- | --- | --- |
| Sockets on the lanes | 1,204; 1,202; 1,101 | 1,388; 1,302; 1,314 | 1.09 |
| Also entries sent at once only to the followers needed, and the other changes of that hour | 985; 1,082; 1,132 | 1,532; 1,472; 1,423 | 1.36 |

The first comparison missed the bar. The library's side already sent joined appends to a spare follower, and ours had dropped that.

The second passes it, with three reservations:

- The library's build was the same in both, and its median fell by a tenth. So the machine was slower, or the noise is that large.
  Its first run in the second comparison had a contended host. Our worst run there is 1.26 times its best.
- The library's side still proves a strong read by a log entry, and its sockets are not on the lanes. Some of the gain is therefore
  that of those two changes, which a threadless core made simple but which do not strictly need it.
- Ours reached main before it had met the bar.

Strong transactions took 6 ms in the median against 9.5, and weak edits 4.8 against 5.3.

## Wrong guesses

- A first comparison showed no difference at all (320 against 315 in the median). Packing did not yet hold under the load, and the
  JIT compiler took over a third of the processor time, so consensus was not what it measured.
- Followers were thought not to need prompt news of a commit. But a node that was cut off just after a fork could not read what the fork
  inherits, in 5 of 18 tries. Quiet groups now tell them at once. The comparisons above were made before that.
- Removing threads alone was expected to pay. It saved 40% of the wake-ups but only a twelfth of the cost, since syncs and
  the compiler remained.
