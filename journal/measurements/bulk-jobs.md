# Loading, saving, collecting and repairing: where each aim stands

"Quiet" is a machine of 32 AMD EPYC cores with nothing else on it. "Busy" is four cores of a machine whose load was 20 to 240, where only processor time and runs side by side mean much. Nothing here was run at full size.

| Aim | Before | Must reach | Now | Verdict |
| --- | --- | --- | --- | --- |
| Backup; restore; first mirror: 12 nodes against 3 | About 1x | 3x | 2.8; 3.2; 3.2 as medians of [three pairs](../design/carrying.md). A later pair gave 2.1; 1.7; 2.3 | Missed for backup, and not steady for the others |
| Import: 12 nodes against 3 | About 1x | 3x | 4.8, 5.9 and 5.5, on busy cores | Met |
| 30 TB on 600 nodes | 3 to 16 days | 4 hours | 1 to 3.7 hours | Met, by arithmetic |
| A long night's p99, late against early | 3x | 1.25x | 1.1x beside a fresh night, at a tenth of the size | Met for the ratio. The limits were not held on busy cores |
| A second night while the first is erased | 3.2 s, 70,000 refused | Within 50 ms, none refused | 68 ms and none refused; on busy cores 1.3 s and 149 | Missed |
| Data ten times the memory: commits that need no read | Not measured | 1.5x | 1.0x, with the page cache dropped in place of a limit | Met, at a light load |
| A pass at full size, through 36 crashes | 11 hours, 490 GB | 20 minutes | [13 minutes, and 28 with the crashes](../design/sweep-on-many-nodes.md), on heaps of 2 GB | Missed, by arithmetic |
| A swept entity on 4,096 shards against 32 | About 10x | 2x | 3.7x; 5.0x on busier cores | Missed |
| A fork's messages | Two for each shard | One for each node | [Two for each node](../design/sweep-on-many-nodes.md#not-done) | Missed |
| Rebuilding a lost node | 15 to 54 MB/s | 200 | 144 to 155 | Missed |
| The sync after a night | 211,000 to 231,000 records a second | 2.5x | 1.2x in turn with the old code; by itself 356,000 cold and 471,000 warm | Missed |

## Twelve nodes against three

The later pair is `scripts/time-bulk-jobs N 25000` on the quiet machine, once for each size, with the three nodes on a slightly older commit.

| MB of chunks a second; core-seconds a GB | 3 nodes | 12 nodes |
| --- | --- | --- |
| Backup | 46; 54 | 96; 76 |
| Restore | 24; 121 | 42; 194 |
| First mirror | 21; 184 | 49; 273 |

A byte costs 1.4 to 1.6 times as much on twelve nodes, which alone caps the ratio at 2.5 to 2.8. Among three, every node has every shard; among twelve, most bytes cross the network once more. These jobs also last only 6 to 28 s, with the spreading and cold code in them.
Three of the twelve mirrors' folders again ended at 900 MB and the others at 520, which is still unexplained.

For the import, three nodes and one part shared each busy core: one core for 3 nodes, and four for 12. Each node got 8,000 entities of 7.5 KB and 24,000 random links, from JSON Lines with `--keep-all`. Three runs each, in turn:

| | 3 nodes | 12 nodes, four times the data |
| --- | --- | --- |
| Seconds | 57.7, 58.2, 64.7 | 47.8, 39.2, 47.3 |
| Core-seconds in the nodes, without the compiler | 24, 24, 28 | 85, 69, 89 |
| In their compilers | 14, 14, 17 | 14, 11, 14 |
| In the parts | 19, 19, 19 | 74, 65, 73 |

More than four times is no property of the design: the twelve compiled much less each. Without the compilers the ratios are 4.3, 5.1 and 4.6. What the runs show is that a row costs no more on more nodes.

## The sync after a night

`scripts/time-night-sync` on the quiet machine. Each cell lists successive syncs of one cluster into new mirrors, so the first is cold. On three nodes, a repair was being timed on other cores and the same disk.

| Source and partner | Records | Thousands a second, before | After | µs a record after: source + partner |
| --- | --- | --- | --- | --- |
| 3 and 3 nodes on the same 12 cores | 7.1 million, of 300 forks | 308, 404, 461 | 356, 428, 471 | 12.7 + 18.4, 10.3 + 14.9, 8.7 + 14.4 |
| 30 nodes on 14 cores, and 24 on 17 | 4.9 million, of 3,000 forks | Not recorded, 305 | 233, 310 | 31.7 + 49.9, 25.7 + 35.6 |

Two changes lie between the columns. **Neither shows a gain beyond the scatter at these sizes**, and they were not timed apart.

- Overlapping calls fill two places on one node after another, where they went to random nodes. On 1,000 nodes, each would otherwise get five chunks, and open connections and run cold code for them. The 30 nodes here were all in use either way.
- Only a run that is a quarter of what is left, or has 128 MiB, is spread. No chunk travels during the spreading, and a crash can stall each of its steps for 8 s.

I guessed that the sync waited for the partner's catalog or for its slowest chunk. It does not: **the cores are full**, 11 of 12 in the first row. 550,000 a second would need 22 µs a record for both sides together, cold. No stage is large:

| Threads, in µs a record | Source, cold | Warm | Partner, cold | Warm |
| --- | --- | --- | --- | --- |
| Workers: reading the store, packing, checking, hashing | 4.1 | 4.2 | 2.5 | 2.4 |
| Lanes: cutting, the log, applying, the network | 2.7 | 2.0 | 4.5 | 3.6 |
| The store's writer, merger and RocksDB, on three replicas | | | 3.5 | 5.6 |
| The optimizing compiler | 2.0 | 0.6 | 2.0 | 1.0 |

In the second row a chunk has only 1,600 records, and its look-ups in the parent go to many nodes. Planning took 1.2 s there, and publishing 2.1 s.

**Crashes.** With two of the 24 killed and started again, that sync took 16.5 s instead of 15.7, and no call of the command failed. With two of six on busy cores it took 32 s, between runs of 24 and 26, and the digests were equal.
The script waits for each node to serve again, so it made no more crashes than that. Crashes that overlap in one copyset take its majority, and its forks then wait for a restart. 36 crashes were not run here.

By these costs, 50 million records take 700 to 2,500 core-seconds on the partner, and 450 to 1,600 on the source. For 100 s with half of that time to spare, the partner needs 14 to 50 cores, besides those for its restarts.

## Repair

`scripts/time-repair 400000 16-27 3` on the quiet machine: 1.7 GB on disk in six shards, with a sync running on other cores and the same disk.

| Copies at once | MB/s |
| --- | --- |
| Two | 89, 84, 81 |
| Six, for shards that lack a replica | 155, 152, 144 |

Two copies were spooled together and loaded together, and then the node idled until the steward began the next. Six overlap these steps. The steward still begins only one a second for a node, which is five of the eleven seconds.
So larger shards may reach the aim, but that was not run. The cap on the rate holds for all copies together, so a busy node is refilled no faster than before. Repair beside a night was not measured.

## The sweep on 4,096 shards

160,000 entities in chains of eight, on three nodes and busy cores, one run each. The times are the nodes' core-seconds without the compiler, and include a wait of 11 s for retention.

| | A pass without garbage, and without the wait | With it |
| --- | --- | --- |
| 32 shards | 1.9 | 30 |
| 4,096, in rounds of 50,000 | 24 | 223 |
| 4,096, with rounds of at least 64 entities for each shard | 13 | 152 |

The cost follows the shards and not the garbage: a pass that removes nothing already costs half as much as the whole sweep on 32 or more, and each round wakes every shard several times. So a round now grows with the shards.
The gain is uncertain, since the machine's load differed, as the first column shows. Sixteen nodes or more took such rounds already. Twice would need deletions with hundreds of records for each shard, and so commits of a million records.

## Garbage while a node is down

Four nodes, a retention of 10 s, and 1,000 unreachable entities. While one node was dead, a pass deferred them all. They went 4 s after it served again, and in a second try 166 s after `retire` was given.
[No rule can do without one of the two](../bugs/collection/dead-node-delays-garbage.md). Where some node is always down, garbage stays for 24 hours more.

Outages that overlap could cost less. The fence needs one poll that all nodes answer, though it might do that each has answered some poll since the flags were set. That changes the step on which the sweep's safety rests, to save only room, and was not built.

## The long night

`long-night.json` for its full hour at a tenth of its size: 3,000 commits a second, 300 forks and 200,000 entities, on three nodes with a retention of five minutes. Its checks passed.

| Each ten minutes | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| µs a commit | 306 | 331 | 322 | 309 | 324 | 300 |
| Median of the periods' edit p99, ms | 270 | 91 | 38 | 81 | 61 | 69 |
| The machine's load | 135 | 222 | 193 | 106 | 81 | 65 |
| The three nodes' resident memory at the start, GB | 3.5 | 4.1 | 4.5 | 4.7 | 4.8 | 4.9 |

That p99 is the machine's. So a fresh night ran on the same cores from minute 42 to 56: its median was 56.5 ms, and the old night's 62.5, in longer periods. The generator fell behind three times, and dropped 2,988 of 21 million operations.

**Erasing still shows.** In a second night on that cluster, 2 GB went within a minute, while a sync shared the cores. The p99 reached 1.3 s, and 149 operations were refused.
Repeated in a calmer spell with 1.5 GB, it went from about 18 ms to 68 and 53 for two periods of 5 s, and nothing was refused. A probe's fsync took at most 16 ms then, so it was not the disk.
Merges, compactions and pruning took up to a core, as much as the lanes, because all three replicas erase at once and here share their cores. Staggering them was not tried.

## Data beyond memory

Each of three nodes had 355 MB on disk and 32 MiB for its store. `main-only.json` ran at 800 commits a second without skew, and a client set one prop of one entity over and over.
Five times, 10 s with the files in the page cache were followed by 10 s in which they were dropped from it twice a second.

| | Read from disk | That client's commits | Median | p99 | Longest |
| --- | --- | --- | --- | --- | --- |
| Cached | 62 MB | 4,079 | 9.6 ms | 21.4 | 46 |
| Dropped | 566 MB | 4,020 | 9.7 ms | 21.5 | 75 |

Dropping leaves the mapped indexes in memory, which real pressure would not. A lane that is nearly full [does suffer](../design/store-upkeep.md#data-beyond-memory).
