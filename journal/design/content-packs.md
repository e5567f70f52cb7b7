# Content in packs, and snapshots in parcels

## The problem

RocksDB kept content in blob files, each of which mixed all shards of a node, and it can only empty the oldest of them. One write to `main` for 400 of a fork's kept every file alive.
Freeing 670 MB of deleted forks' content then rewrote 1,333 MB of `main`'s. A node of the real size would rewrite 150 GB about weekly.

A snapshot was decompressed by its sender, spooled, read again, and put through the write buffer row by row, where RocksDB compressed it again. A node refilled at 93 to 130 MB/s, and wrote three times what it kept.

## Where content goes

| Option | Verdict |
| --- | --- |
| A second family of RocksDB for forks | A restored `main` has another layer, and a shard that moves away is still mixed. RocksDB's ingestion makes no blobs, and is not atomic with our list of tiers |
| Content in the records' tables | No second structure, but each merge of tiers copies it: four to six times over a node's life |
| One open file for each shard, appended to at each flush | A node with 1,000 shards would sync 1,000 files a flush, and a torn tail needs rules of its own |
| One file a flush, with holes punched for erased ranges | No rewriting at all, but a hole also hits the hard links of a store that was set aside, and not every file system has them |
| **Immutable packs, cut at shards, and a second tree of tiers for their places** | It reuses the tables, their merges, their crash rules and the scrubber |

I first took the cut by shard for the cure. The cure is being able to choose the deadest file and to move only its live content; that alone makes the cost proportional to what is freed.
The cut only brings it to nothing. So small writes may share a pack, and a flush makes at most 256 files however many shards it touches.

## Knowing what is alive

| Option | Verdict |
| --- | --- |
| Counters, kept up by merges of the places, as RocksDB and Pebble do | A range that is cut from a tier is never read, so its references are never counted down |
| Keys in the pack, looked up one by one | Five microseconds a content, again for each fork that is erased from a shared pack |
| **Count the places** | One scan of about 40 bytes a content, over the keys of the packs that may have lost some. Nothing is stored, so nothing can drift |

Only new packs get new places. So a pack that no place names at one moment is dead for good, and the count needs no lock. After a start all packs count as doubtful, which also finds what a crash made the node forget.
A content that is overwritten under the same key raises no doubt, and is found by the next count of its pack. Only a repeated piece of a sync does that.

Moved content enters as a new tier. Each place is checked once more under the lock that the write buffer takes, so a deletion meanwhile stays one. The bytes are copied unchecked, with their checksums, so damage stays damage.
Packs are opened on demand, since there can be tens of thousands. So a cursor cannot hold its files as it does its tables; it holds a generation, and a pack is deleted once all earlier generations have ended.

## The upgrade

Old content is not moved. A blob file is freed only with its last value, so a move in key order would need room for a second copy. It stays under the places, and reads and deletions go to both until RocksDB has none.
New forks then no longer mix with it, which was the harm. Packs begin with cluster version 4, and the folder says format 6 before the first one is written.

## Compression before the log

The gateway compresses a commit's contents, and those bytes go through the network, the log and the write buffer into each replica's pack. Over 8 MiB a commit is left to the replicas, so that the heap's limits for large commits stay as they were.
The first version held a large content three times while it packed it, and twice in the scrubber, where RocksDB had used no heap. Both now go block by block.
Zstandard at level 1 replaces LZ4, since the project had it already. A content has a table of its 64 KiB blocks, so a range can be read alone. No call asks for a range yet, and so no code does that.

## Snapshots

The plan was to send files. But a table holds all shards of a node, the tiers hold dead versions, and the write buffer holds the newest, so the sender would have to write new files first.
**So sorted rows travel, and the receiver appends them to files of its own**, a *parcel*. Content is copied as it lies in the pack. The sender writes nothing, the receiver each byte once, and the protocol and its traps are as they were.

The store adopts a parcel in one write of RocksDB, together with a batch. A row remembers the adoption, so that a load which is repeated after a crash neither clears the rows nor misses them.
Reading that design for holes showed one: the repair of a damaged store erases a replica's rows and would have left that row, and the repeated load would then have made a replica without records. So `Salvage` discards all parcels, and a load without its parcel fetches the state again.

The group's meta rows are still spooled and written one by one. A shard's journal can take gigabytes, which is too much for one write of RocksDB.

Each shard is still sent by its leader alone. Two replicas are never at the same entry, so they cannot share one snapshot, and a follower's log does not wait for the receiver. A node's shards come from both survivors as far as both lead some.

## How long to wait for a silent node

Giving a node up after 60 s copies 150 GB for a reboot, and as much again to even things out. It is the problem of renting or buying: wait as long as the copy takes, and the time without a third replica is at most twice the least possible.
So `absent_after_millis` counts once for each 24 GB, a minute at 400 MB/s, and at most ten times. Small nodes wait as before.

## Measured

All on one shared and saturated machine, so times are rough and counts are not. The figures before are from an earlier day, with the same programs.

**Erasing.** One node holds 1,200 MB of `main`. Four times a fork writes 300 MB, with one content of `main` for each 400, and is erased. One run.

| | Blob files | Packs |
| --- | --- | --- |
| Written to get the room back | 1,333 MB, when 670 MB were dead | 10 MB in all, of which RocksDB's compactions of the journal wrote 8. A thread that wrote under 1 MB in a night is not counted |
| Content on disk after each night | It grew until 35% was dead | 1,200 to 1,202 MB |

**Refilling** a new process with 1,280 MB in six shards, from the first snapshot's start. The three nodes shared ten cores.

| | Seconds | MB/s | Written for each byte kept |
| --- | --- | --- | --- |
| Spool and rows | 10 to 14 | 93 to 130 | 3 |
| Parcels, two runs | 7.6; 7.7 | 171; 165 | 1.14 |
| And six copies begun at once, until `up` has returned | 6.8 | 187 | 1.15 |
| The same run, until the log says that the last of the six is installed | 4.1 | 310 | |
| The same beside 1,000 commits a second | 11.6, against 37 | 112 | 1.28, with the commits |
| `cp` and `sync` | 1.2 to 2.0 | | |

I expected the first step to reach 400 MB/s. But the controller began only one copy to a node each second, because each raises a number in the node's row, and one update can change a row only once.
The copies of one round now share that number, as a cluster's founders and the halves of a split do.

**The night.** Release 0.5.0 and this build side by side, three nodes each, 2,500 commits a second for 120 s. One run. The figures are for a commit, over three replicas.

| The store's threads | 0.5.0 | Packs |
| --- | --- | --- |
| Bytes written | 1,400 | 1,200 |
| Processor time, µs | 10.6 | 9.4 |
| Bytes of content left | 330 | 336 |

That run had no warm-up, and its edits' p99 was 1,573 ms against 461 for 0.5.0; the two builds differ in much else. To see whether flushes cause such stalls, both ran again side by side after 30 s of warm-up,
with a store of 128 MiB so that they flushed often. At 2,000 commits a second the p99 was 37.6 against 38.4 ms, and the longest edit took 154 against 158. The cold run's difference was not traced.

**Faults on real processes**, once each, with every content compared and `check` after each step: a rolling upgrade from 0.5.0, a node going back, and a refill before and after `upgrade finish`; five kills of a node that was refilling under writes;
a flipped bit in a pack, in the index of a table of places and in that of a table of records; a missing pack and a missing table; and a refill onto a disk that was too small until it was enlarged.
A first try at the two indexes showed nothing in 100 s, on a store of 400 MB whose scrub was resting in the midst of its content. They were then flipped before a start.

## What stands in the way

- **The aim of 400 MB/s was missed.** In the last quiet run the nodes' lanes took 8.7 core-seconds, their compilers 7.9, and the workers that read and write the rows 5.3. The receiver had just started, so its TLS and its parsing ran cold for much of the four seconds. No longer copy was timed.
- Each transfer has one chunk on its way at a time, and a chunk is parsed into rows on the receiver's lane.
- The figures above are from a fixed rate on busy nodes. Transfers now take the [pacer](pacer.md)'s share, which sees the disk only through slow syncs, and the network not at all.
- Adopted tables are merged with the other tiers like any, which wrote 70 MB of the 1,470. A merge could move a table that overlaps nothing.
- Small packs are not joined. A store that takes a trickle of content gets a file at each flush, as it did with blobs.
- Compressing 1,000 bytes takes 4 µs. Level -1 would take 2.3 µs, and 58% more room for a CSV series.
