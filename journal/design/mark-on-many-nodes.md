# The mark on many nodes

## The problem

On 600 nodes with 24 million entities, no pass ended in the 90 s measured. The passes that ended outside them had removed 66,558 of 240,000 entities, and nothing said why. So a pass first learned to time its steps.
On 96 overloaded nodes with 3.8 million entities, one then took 68 s: 17 to scan, 8 to trace, and the rest to [sweep](sweep-on-many-nodes.md). One under faults took 90 s, of which 64 went to three scans. The mark had four flaws.

- It found its size by overflowing: on one worker, then two, then four. The night's forks grow, so the last mark's size did not prevent that.
- It took as few workers as would hold it, the first being the coordinator. Each filled a third of its heap and worked for ten seconds.
- Each hop of a river was a message. In the simulation, with 5 ms each way, 4,000 hops took 16.4 s.
- A lost worker began it again.

## Depth

No known method finds what a directed graph reaches in both few rounds and linear work. So each option is a bet on the graph's shape. Only the last was built.

| Option | Verdict |
| --- | --- |
| One worker, with a compact graph | 640 MB at 40 million entities, and hopeless at 4 billion |
| Shares by ranges of ids | Nothing for random ids |
| Contract entities with one incoming link | A few links back upstream leave none |
| Colour from sampled pivots, and close the pivots' graph on one node | Traces twice. That node's memory sets the pivots 6,000 links apart at full size, more than the depth |
| Pointer jumping along a random incoming link | With links back upstream, most choices lead away from the root |
| Pointer jumping along the *oldest* incoming link | Chosen |

An entity that is not attached soon after it is made gets collected, so its oldest link nearly always leads towards a root. The scan passes the incoming links anyway. Plain pointer jumping costs n log n, so each entity has a random
rank and stops at the first ancestor that outranks it. The top eighth then become links from that ancestor. The ordinary trace follows them like any link, so a bad forest costs only time.

**Why it is safe.** A shortcut can only add marks. It stands for live links of one layer, which the union has anyway, so it keeps no garbage either. A link that is removed during the scan makes its target young.

Six nodes on four busy cores, 600,000 entities and 1.8 million links, with a budget that forces five or six workers. The ranges are the second and third pass of one cluster. Packets are all TCP segments during the pass.

| Depth | Packets before | After | Trace before, s | After | Core-seconds before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 108,000 | 4,700 | 0.9 to 1.2 | 0.8 to 1.0 | 3.6 to 4.4 | 2.8 to 2.9 |
| 100,000 | 632,000 | 6,500 | 7.3 to 8.5 | 0.6 to 0.7 | 19 to 22 | 2.7 to 3.1 |

The simulated 4,000 hops now take 0.7 s. At first the scan looked at only 32 incoming links of an entity, and the second row took 69,000 packets: the upper river has more, so the oldest was often missed. It now looks at 512.

I expected several workers to be quicker from 64 MiB on. On seven nodes that share four cores, five traced 3.6 million links in 1.2 to 1.6 s, where the old single worker took 0.3 s after resolving its targets beforehand. So the threshold is 128 MiB.
Looking up homes was then half of the workers' time, at two dependent cache misses each. Loading 64 slots, and then their vertices, took three marks from 18.7 to 14.3 core-seconds, in one run each.

## Size

Keeping the last size in the catalog fails for the first mark, after an import, and while forks grow. Counting everything first scans twice once the shards' caches are too small. Ids are hashed, so the coordinator scans one 4,096th of every layer instead.
That took 0.01 to 0.1 s on quiet nodes. A hub in the sample only brings more workers, and one outside it can still overflow a share, which starts again on more.

## A lost worker

My first design kept the loaded shares and began the trace again. With a crash every 33 s and a trace of 20 s, that may never end. Marks are only ever added, so the survivors keep theirs.
The replacement loads its range, and then asks each of the others for all that it has reached there. A worker answers only once it has the new list of workers, so each link is either in that answer or sent to the replacement later.

The sweep checks its own branch again, but **only the mark knows what other branches reach**. So an unfinished share must never be asked:

- A question names a revision of the plan under which the trace has ended, and a share that was loaded later refuses it.
- A worker that has missed a revision loads again, since another may have had its sightings meanwhile.
- A mark with a revision gives no all-clear, because a replacement cannot tell the stages apart.

In `WorkerFaultsTest` only a fork reaches `main`'s entities, and nodes die or freeze as the collector's calls arrive. With the catching up left out, 8 of 8 seeds failed.
On real nodes, a dry run's three marks took 4.5 s, and 4.0 s with a worker killed; in another cluster 5.0 to 6.0 s, and 7.4 s.

## Forks

An entity whose props a fork has changed took 68 bytes once it was old, and now takes 8. A filter of the homes that are still unmarked spares looking most of them up. The scan rests twice as long as it works on the busiest node, not eleven times.

Forks are still read whole where they change densely, since props and links are stored together. Reading only links needs the shard's journal to say which commits changed one, which is work on the commit path. It was not built.

## Four billion entities, by arithmetic

A night of eight hours has 5.9 billion commits, in the benchmark's mix.

| What | Count | Bytes each | GB |
| --- | --- | --- | --- |
| `main`'s entities | 4 billion | 44 | 176 |
| Its links | 12 billion | 8 | 96 |
| Entities that forks made | 470 million | 44 | 21 |
| Forks' links, each on an entity of its own | 1.06 billion | 44 | 47 |
| Links that forks removed | 300 million | 32 | 10 |
| Entities that forks wrote, at most | 6 billion | 8 | 48 |
| All | | | 398 |

A worker may hold two fifths of its heap, or 800 MB of 2 GB. So 562 workers hold 708 MB each, and 38 nodes are spare. If every entity is kept, that is 32 GB more and two spares.

At an assumed 0.25 µs a record, the average node scans for 30 s. A fork of 285 million commits on one busy node takes three minutes, and the trace under one. Replacing a worker takes about 25 s, during which surveys wait. None of this has been run.
