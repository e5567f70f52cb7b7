# Indexes are supersets in memory

## The problem

Ids are hashed, so finding a reach by its code scanned the branch: 3.6 to 4.9 s among a million. An index has to serve thousands of forks at any stamp, and must not slow the night's commits.

## Options

Only the last was built, so the others have no figures.

| Option | Verdict |
| --- | --- |
| Entries as records, sharded by value | A weak `set` does not know the old value, and every commit would become two-phase. |
| Entries in each replica's store | They would outlast a restart. But every fork's commits would pay, and pruning, splits, snapshots and `check` would all have to know them. |
| A key of 8 bytes and the id's hash, in memory | 12 bytes an entry. Codes with a long common prefix would share one key, and a second round would have to turn hashes into ids. |
| The key and the id, in memory, made when first searched | Chosen. No stored format changes, and a fork that nobody searches pays nothing. |

A list holds every value that any version has given the prop. So it is complete at every stamp and has no stamps itself, and the query's ordinary filter drops what is stale.
It hears of writes through the watches that large read sets already use, so applying a commit has no new step. A list that has doubled is made anew, which drops the values of pruned versions.

**The price** is memory, and a scan after each restart, split or move. With 20 million entities on a node and ids of 15 bytes, one numeric prop would take about 600 MB, so it needs a heap of 5 GB. That is reckoned, not measured.
A search asks every shard, which has been tried on no more than four nodes.

## What keeps an entry from being missed

| Danger | Rule |
| --- | --- |
| A write during the first scan | The list watches from before the scan |
| A replica that lags, or an undecided prepare | It waits as a read of its whole range would. Without that, 1 of 8 seeds of `IndexesTest` failed |
| A staged commit that is not drained | The query scans. Without that, `StagedMergeTest` found 3 of 24 grids |
| A snapshot that moves afterwards | A search fixes it, for all shards |
| A version that was pruned before the scan | The replica checks its horizon, as for any read |
| `x` in the parent and `y` in the fork | Props are intersected at the gateway, after all layers have answered |
| Edits that are not committed | Those of the transaction and of the query are added |

## Strong searches

Counting the whole branch as read is right, but then a `MERGE` by code would conflict with every other commit. The read set still covers the branch, so that all its shards take part and lock.
But it also names the searched values and the entities that were read, and a leader counts only newer records that meet those.

**Wrong guess:** *the span of the label will do, as for scans of rare types.* That counts only entities whose header is in the branch's own layer, so it would miss a fork's new value for an inherited reach.

## Figures

A million reaches on three nodes with heaps of 1.5 GiB, which shared four cores with the Python client, over TLS. The machine had a load of about 30 on 32 cores, and builds ran on the same cores at times, so a factor of two means little.
The fork had changed `code` and `x` of one reach in a hundred. Each cell is the median in ms of 5 s of strong queries with random values, and of three at least. Every answer was compared with pandas.

| | `main` | Fork |
| --- | --- | --- |
| One code, without an index | 3,600 | 4,900 |
| One code, in the first seconds | 14 | 5.8 |
| One code, a minute later | 5.0 | 1.9 |
| One id, just before that | 7.9 | 1.8 |
| 1,000 codes by `IN`; by `UNWIND` | 38; 38 | 30; 30 |
| A range of 1,000 | 26 | 14 |
| A box of 100, from two strips of 10,000 | 16 | 11 |
| A range of 100,000 | 1,600 | 1,300 |
| A range of 500,000, which scans | 4,900 | 5,000 |

`CREATE INDEX` took 2.2 s for each prop. At first the p99 on `main` was 230 to 290 ms, probably as further replicas made their lists; a minute later it was 11 ms.
A look-up by code costs about what one by id does. In a range, reading each entity for about 14 µs decides.
