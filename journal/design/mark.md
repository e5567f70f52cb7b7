# One mark for all branches

> Partly replaced. A mark now [reads only what has changed](incremental-collection.md) since the last, and [uses many workers](mark-on-many-nodes.md).

## What goes into the union

Marking the union of all branches' links costs one traversal, and errs only by keeping too much. The
plain union keeps some garbage for ever, though:

| Case | Remedy |
| --- | --- |
| Two scenarios both create `tmp`, and one cuts it off | An entity is known by its id and the layer that created it. |
| Parent and fork both remove a link, which is still visible at the fork point | Such a link counts only while some live fork has not removed it. |
| A tag or sync base sees the link | Pins are left out. Removal is a new version, so their snapshots stay whole anyway. With them in, a deletion would wait for the next sync before it could happen at all. |
| An open transaction holds the horizon back | Youth goes by retention. The fence protects the transaction, and the garbage is reported as deferred. |

Since the sweep checks everything again, the mark takes no snapshot, waits for no commit and keeps
nothing on disk. A crash restarts it.

## Speed

A river of 3.3 million entities and 9.9 million links, 100,000 deep, on three nodes. Other work kept the
machine's load between 45 and 100 throughout, so the first row says little.

| Step | Pass | CPU, all nodes |
| --- | --- | --- |
| One scan for each of main's 3 shards, on shared cores | 13.6 s | 27 s |
| 24 slices of the hashes, 12 scans at once; from here on, 12 cores of their own | 6.1 to 6.5 s | 20 s |
| Targets resolved to array indexes in parallel, before the trace | 5.3 to 5.9 s | 20 s |
| 64 vertices traced abreast | 3.8 to 3.9 s | 20 s |

I expected the scan to be the whole cost. It is most of the CPU, nearly all in RocksDB's `next`, but it
spreads over cores and takes about 2 s. The trace took 2.7 s on one thread even after its hash lookups
were gone: depth first, each vertex is two or three cache misses that wait for one another. Taking many
vertices off the stack and loading before acting brought it to about 1 s. Not filling the block cache
made no measurable difference to the scan; it stays, for the sake of what users have cached.

With 3,000 forks of 20 entities each, the third step took 5.4 to 5.9 s, the same as with one branch. The
fourth took 5.2 to 6.0 s, but ran just after the forks were written and swept, with pruning under way.

Ten million links a second was not reached. What is left is 2 s of scanning, of which the incoming-link
records are two fifths of the steps and of no use, and nearly 1 s of building the index on one thread.
Keeping incoming links in a column of their own would remove the first.

Several workers are used only when one lacks the memory. They have been run in the simulation, not timed.
A river that changes workers at every hop costs a message for each.

## The second version

Scans are cut at positions, entities that are young and have no links get no vertex, and the index is built
in eight parts side by side. `./branchgraph probe pass` on 12 cores of an AMD EPYC virtual machine, with another
benchmark on its other half; each row is one run, and each time the median of three passes.

| Index | One branch | 3,000 forks | p99 of 16 clients' commits, without and in a pass |
| --- | --- | --- | --- |
| Built on one thread, during the scan | 3.33 s | 3.15 s | 4.9 and 5.5 ms |
| Built on eight, after it | 3.78 s | 3.57 s | 7.5 and 9.2 ms |

Forks no longer cost anything, and the rate is 2.6 to 3 million links a second. I took the index, 0.9 s on one
thread, for what held the pass up. The second row does not bear that out, though its neighbour was the
heavier one. The parts stay because a busy node can rest between them, and the tables never grow. The scan is
7 of a pass's 10 CPU seconds, three quarters of it in stepping RocksDB's iterator from Java.

## The first version, on a busy machine

Three nodes on 12 cores of a 32-core Xeon virtual machine whose other cores were overloaded. The graph
is a river of 3.3 million entities and 9.9 million links, 100,000 deep. Times are those of `gc run`.

| Pass | Seconds | Rate |
| --- | --- | --- |
| One branch, no garbage | 3.8 to 3.9 | 2.5 million links/s |
| 3,000 forks, no garbage, just after they were written | 5.2 to 6.0 | 1.7 to 1.9 million links/s |
| 3,000 forks, 3 entities to remove in each | 9.5 | |

With 16 clients committing, a pass took about 18 s, and their p99 was 12.8 and 8.7 ms against 12.9 and
8.0 ms without one.
