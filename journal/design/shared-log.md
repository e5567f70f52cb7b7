# One log for all groups, under SOFAJRaft

> Partly replaced. The shared log remains, but its threads, timers and figures are those of SOFAJRaft, which [a consensus of our own](consensus.md) has replaced.

## The problem

A node has a few dozen Raft groups, and a sync for each of them would spend the disk on syncs alone.
SOFAJRaft accepts foreign storage and transport, but its threads are fixed, and it calls storage while
it holds locks.

## What was built, and why

**No writer thread.** The library already has a thread for each group that blocks in the append. The first
of them to need a sync writes for all. A writer thread would add one wake-up to every entry.

**Votes do not block; messages wait.** The library stores a term under its lock, and appends are
handled on the socket's thread, so a synchronous write there would stop every group during a failover.
The write is queued instead, and the member's messages are held until it is durable.

**Entries say where they live.** A truncation is a record of its own, and an entry's record cuts nothing
off. That makes it safe to copy a stuck group's entries to the head of the log in any number of steps.

**Our own election timing.** The library looks at the leader's silence once per random period, so with a
timeout of 1 s it can take 2.5 s to notice. Its timer is replaceable, and ours fires when the timeout
ends, with members taking turns. Under 1,500 entries a second, on a busy machine,
the slowest of 8 to 24 groups had a new leader after:

| Fault | Trials, seconds |
|---|---|
| `kill -9` | 1.23, 1.19, 1.21, 1.19 |
| `SIGSTOP` | 1.22, 1.20, 1.19, 1.28 |
| `SIGSTOP`, one survivor restarted 6 s before | 1.56, 1.19, 1.77, 1.98 |
| Packets dropped by a firewall | 1.18, 1.18, 1.18 |

The third row is probably a cold JVM that is still replaying; that was not confirmed.

**No gaps.** The library refuses a task when a ring is full or a handover is under way, and then takes the
next. Proposals are therefore metered against both the apply and the leader's own disk, a handover
drains them first, and a handover that times out ends the term.

## What an entry costs

The present figures are in [entry-cost.md](entry-cost.md), and those for elections in [failover.md](failover.md).

A profile at 1,500 entries a second put 40% of a node's samples on the socket's thread, 34% on the
library's log threads and 10% on its apply threads. Most of that is the kernel: wake-ups, sends and
syncs. A 16 KB entry costs little more than one of 200 bytes. The lever is commands per entry, which
is the shard's business. The figures are at the end.

An idle node with 24 replicas took about 4% of a core besides the JIT compiler, which misses the aim of
3%. Half of that is the empty entry that each leader logs every second at a moment of its own: when a
node's groups logged together, and so shared their syncs and sends, it took about 2%.

## Tried

- **Pacing the syncs**, to gather larger batches. CPU microseconds per entry over three nodes, two runs
  each, on a busy machine. The spread between runs is as large as any gain, so it was left out.

  | Least time between syncs | 4,000 entries/s | 1,000 entries/s |
  |---|---|---|
  | none | 762, 869 | 1,541, 2,187 |
  | 1 ms | 753, 815 | 1,446, 1,824 |
  | 2 ms | 856, 652 | 1,937, 1,421 |

- **Direct I/O.** In a small test it took 44 to 72 µs of CPU for a sync, against 62 to 117 buffered. But
  every entry for a slightly slow follower would then be read from the disk, on the socket's thread.
- **Replacing the library's thread factory** by shadowing its class would save its five threads for each
  group. Not tried: it depends on the order of the class path, and is a modification in all but name.

## A wrong guess

Segments were first filled with zeros 256 KiB at a time. The benchmark then showed 106 KB written for
each commit. Linux had cached each of those writes as one folio, and counted the whole of it as dirty for
every sync of 700 bytes. Filling a page at a time brought a sync from 256 KB to 4 KB. The time that a
sync takes did not measurably change.

## Measurements

Three processes with two cores each and 24 groups, on one 32-core Xeon virtual machine that was busy
with other work. Each entry was applied as one RocksDB write, by a throwaway driver that is not in the
repository. CPU is summed over the three processes. Two runs, of 6 and 8 s, after a warm-up.

| Entries a second | CPU per entry | Commit p50 | Commit p99 |
|---|---|---|---|
| 5,000 of 200 B | 0.58, 0.71 ms | 5.0, 1.6 ms | 23, 9 ms |
| 1,000 of 200 B | 1.55, 1.61 ms | 2.8, 1.4 ms | 10, 10 ms |
| 2,400 of 16 KB | 1.16, 1.45 ms | 17, 1.9 ms | 166, 25 ms |

| What | Measured |
|---|---|
| Idle node, 24 replicas, each group logging once a second | About 4% of a core, not counting the JIT compiler; about 2% if a leader's groups log at the same moment |
| Threads | Five for each replica, fixed by the library |
| New leader after a kill, a pause or a cut, under load | 1.2 to 1.3 s; up to 2.0 s just after a survivor's restart |
| A cut-off node applies again after the heal | 0.2 to 1.2 s |
| Snapshot of 2.3 GB under load | 48 s |
