# What collection costs the commits

> Partly replaced. Marks and pruning now [read only what has changed](incremental-collection.md), an option that is rejected below. The fixed shares have given way to [one pacer](pacer.md).

## Problem

With passes back to back and a retention of 10 s, the night at 15,000 commits a second took 221 CPU seconds
in 30 s, against 180 without collection. The machine was overloaded by other work, so the p99 said nothing, and
the figures here are shares of a CPU profile, one run each.

| In the profile | Before | After |
| --- | --- | --- |
| The mark's scan | 6.1% | 3.2% |
| Indexing and tracing | about 1% | about 1% |
| Looking for versions to prune | 0.9% | 1.2% |
| All of the collector's code | 8.8%, or 0.54 cores | 5.9%, or 0.26 cores |
| Of that, on the lanes | 0.7% | 0.4% |

The second run was of a cheaper server, so its shares are of a smaller whole. In a later one at 28,000 commits a second,
starved of cores, the collector took 0.15 cores.

## Wrong guesses

- **Pruning is the dear part.** It was a seventh of the mark. Half of the mark's scan was seeks: each shard was
  cut into 24 slices of the hashes, so 3,000 forks cost 72,000 seeks a pass. Scans are now cut at positions,
  and a large layer among small ones is cut again when a page ends inside it.
- **Pruning keeps up.** It logged one entry for each layer and waited for it, which is 3,000 round trips for
  a round, and asked the parent again about every old tombstone of each entity that it visited. Layers now share
  entries, and a tombstone with nothing under it is asked about once.

## Choice: a fixed share, and rounds that grow

Passes that run back to back use whatever they are given, so their cost is set by the pace and not by the
code. A cheaper scan buys a slower pace at the same length of pass. A busy node gives each kind of scan a
twelfth of a core.

A fixed share has to keep up with any load. A seek for each changed entity does not, so a round that would
need more seeks than a scan of the shard costs does the scan. A pruner that falls behind then gets cheaper
for each commit, and lags by about one scan and the rest after it.

These were reasoned about and not built:

| Option | Why not |
| --- | --- |
| Prune inside the mark's scan | It would flatter the benchmark. By default passes are an hour apart. |
| Mark only what changed | The night changes every fork between two passes, and a removed link can strand anything downstream. |
| One range deletion for a record's old versions | RocksDB sorts its range deletions again for the first read after each new one. |
| Prune only every few minutes while busy | It moves the work out of a short measurement, and saves none of the deletions. |

## Freeing 3,000 branches

The benchmark used to pause while the last attempt's forks were freed. A forced compaction flushes every
buffer and rewrites all files that overlap the shard, which in the first level is all of them, and cannot be
paced from outside. It is now forced only if what was freed is large beside what the commits write in ten
minutes; until then the store's own compactions drop the dead records.

Erasing the 3,000 layers then took about 0.3 CPU seconds on all lanes of three nodes, over 4 s, and no
compaction followed. Their range deletions cost reads about 2% of the nodes' time for as long as the run went on. Erasing
has since been slowed to about 250 layers a second. The price is disk: a busy node gives space back later.
