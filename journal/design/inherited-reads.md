# Inherited reads, and asking who leads

> Partly replaced. Misses now go to a few nodes that [gather them](pace.md), as [point reads](point-reads.md). Both options are rejected below.

**Problem.** At the customer's load a commit and its read made 0.95 remote reads of `main`, at 330 to 400 µs each. With the forks
packed onto a few nodes, that was expected to be the night's largest cost. Over half of a strong transaction's calls only asked
who leads, and `isWide` listed every shard of a branch.

All figures are single runs on a machine of 32 virtual cores whose load was 40 to 120. Like runs differed by 10% or more.

## Options

| Option | Finding |
| --- | --- |
| Let a weak `set` or `link` commit without looking at the inherited header | It must fail if the entity is missing. The fork's own layer can prove existence only for entities that it has written, which are cached anyway. A Bloom filter can prove only absence. Not built |
| Gather misses for a beat, one message to each node | By arithmetic: a packed node misses about 2,400 times a second, over 560 nodes, or 190 if it asks one node of each replica set. In 4 ms that is 0.05 reads a message, and on 60 nodes 0.4. Every miss would wait for it. Not built |
| Serve a miss without a fiber | A fiber is a small part of a miss, which is mostly waking a thread. A second path was not worth that. Not built |
| **A larger cache, off the heap** | A ring of pages, with an index of eight slots a key on the heap. A hit copies its page |
| The row cache's `ByteCache` for this too | It takes values of up to 8 KiB and one for each key. These pages can be megabytes, and one entity has several, for different stamps. Not tried |
| **Reading ahead** | Below |
| **Asking a second replica when the first is 16 to 24 ms late** | In the simulation, eight reads with one replica 600 ms late take under 500 ms together. Not timed on real nodes |

## Reading ahead

Ids are hashed, so an entity's neighbours are no likelier to be read than any others. Reading ahead is therefore only a cheaper
way to fill the cache, and worth something only if the cache can hold a good part of the layer. The first page tells
the layer's size. **For the customer's 4 billion entities it stops there, and gains nothing**: the rows "Off" below are that case.
It helps graphs of up to some millions of entities, which includes the benchmarks.

What is read ahead is cached in ranges of hashes of about 4 KiB, so it also answers that an id is free. Misses pay for the pages, one for every two.

The night at 342 commits a second for each node, with contents of 100 bytes, 15 s of warm-up, no collection and only the first compiler.
With the optimizing compiler, which took half of the CPU, 6 nodes saturated 5 cores for the whole run, before the change and after it, at 445 and 444 commits per core-second.

| Run | Reading ahead | Commits per core-second | Samples serving other nodes' calls | Weak edit p50 / p99, ms | Upstream p50, ms |
| --- | --- | --- | --- | --- | --- |
| 6 nodes, side by side on shared cores, one seed | On | 777 | 83 | 18 / 131 | 44 |
| | Off | 656 | 342 | 22 / 180 | 123 |
| 9 nodes that saturated 5 cores, in turn | On | 654 | 294 | 31 / 1,155, and 1,771 errors | 58 |
| | Off | 642 | 671 | 38 / 317 | 270 |

No run met the limits. In the second pair the layer was still being read during the measurement, and the workers took twice the CPU.
So on cores that are already full it can make the tail worse until it ends. One page at a time is its only brake.

## Forks of forks

Each read listed all ancestors, and asked each one's filter about each span. A node now remembers, for each deep fork, the ancestors
that have any records. Three-hop reads on forks 100 deep, one node and 64 waiting clients, went from 1,958 to 3,539 commits per core-second.
That pair also differs in the consensus, the row cache and the sockets. Ancestors that do have records still cost a look-up each.

**A wrong guess:** that a hit would cost about what it did on the heap. In a dense run on one node the new cache took 6.6% of the CPU, where the old one had taken about 2%, most of it
in misses of the processor's cache. The spans of one entity now share their slots, so the second probe is in the same line. The gain was not measured alone.

## Who leads

A call that is safe to repeat now goes straight to the last known leader, or at first to the one that the catalog prefers. A search starts only if that
refuses or is late. A commit cannot be repeated, so it still needs a node that has answered within 500 ms, but about any shard. A search asks the last leader alone first.

## What was left as it is

| Idea | Finding |
| --- | --- |
| Fewer fibers and objects for an operation | In a dense profile, starting fibers was 0.5% of the CPU and the constructors of `PageWriter` and `Encoder` were not among the 55 largest leaves. The largest were hash look-ups that miss the processor's cache. A call on the same lane keeps its own fiber, since that is what enforces its deadline |
| Commits of 50 edits on entities of 100 props | On one replica, planning and the inherited checks are 12% of the CPU. The rest is applying, the leader's checks, RocksDB, pruning and parsing, so the gateway cannot double this rate |
| Removing the 1 ms wait for replies in `Session` | 7,176 commits per core-second without it, 8,076 with, at 15,000 commits/s on one node |
| Removing the rounds of the client's `Loop` | 7,257 without. Both differences are about the noise. Both stages start only from 48 and 64 calls under way, so 16 waiting clients never meet them |
