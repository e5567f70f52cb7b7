# Making the whole test runnable

**Problem.** The [first attempts](../measurements/night-across-machines.md#the-whole-tests-size) failed in the tools. The load did not end on 4,096 shards, the checks took minutes on an idle cluster, and `torture` never gave a verdict.

## The load

The loader linked each entity to its parent in the commit that created it, to keep it from the collector. So a commit's edits had random hashes, and it prepared on nearly every shard.

| Option | Verdict |
| --- | --- |
| Load on few shards, and then split | Not tried. Nearly all data would have to move afterwards |
| Call `import` | It wants files, and the basin is computed |
| Use import's order: entities by hash, links along a Z-order curve of both ends | Chosen. Each generator goes through the whole basin, and keeps 8 bytes for each edit of its own ranges. The sort keys are now public, as `LoadOrder` |

By arithmetic, the full size takes 33,000 commits on one shard each and 16,000 on 64 each. That is 1.1 million prepares of about 230 records, where it was 40 million of 8.
Links to a few hubs go by themselves and few at a time. Otherwise most commits under way would be expected to queue at the hub's shard.

These are single runs with 400,000 entities, on four cold nodes with 1,024 shards and four cores of a busy machine. The hubs' links were not yet apart.

| Loader | Seconds | Core-seconds of the nodes | Packets | Refusals |
| --- | --- | --- | --- | --- |
| That of 0.3.2 | 163 | 397 | 275,000 | 1,079 |
| In order | 56 | 158 | 86,000 | 0 |

Entities now lack links for a while. An open transaction would save them, but passes would first flag them all. Keeping and releasing them costs a second write each. A longer retention for `main` costs nothing.

## The checks

Three things put a large cluster's checks in one queue. I found them by reading, and have not timed them apart.

- Every amount was also read from the unedited fork, whose one leader served all generators. After a fresh load the amounts are known.
- A fork was checked by the generator after the one that had its client, so all books travelled through one shard.
- The largest fork's diff had 8 calls under way, like the smallest. The diffs now share 64.

Unknown outcomes are now resolved during the mix, as a client would.

## The sync

Mirrors of the night's forks need all of `main`, which is 320 million records for a sync of 50 million. Forks of a small second basin would have the night's shape, but all their edits would consult that basin's one shard.
So the sync carries new records, on forks that inherit nothing. It therefore overwrites and deletes nothing.

## What the rehearsals found

- `torture promises --disconnected` could never pass. It demanded cases of the promises that the option excuses.
- `torture` ends with a `check` of all branches, which reads all of `main`. Its merges into a busy `main` became large ones, which refused the benchmark's commits. `--shared` leaves both out, and replaces a guess by the cluster's size.
- With `torture` and faults from the start, every pass deferred the garbage. They now begin after the first sweep.
- With three partner nodes on starved cores, each killed every 12 s, the sync stood still and gave up after two minutes. The benchmark was made to run it again, and the crashes came half as often. [That hid a bug](../bugs/sync/sync-gives-up-in-a-long-outage.md).
- [Calls outlived their timeout](../bugs/clients/backlog-outlives-its-deadline.md) in the Java client.
