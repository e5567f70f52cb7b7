# Damaged files and full disks

> Partly replaced. What is said of RocksDB's tables now holds only for content and metadata, and the scrub is ten times gentler: see [record-tables.md](record-tables.md).

## Damage

**Problem.** Three bits flipped in one node's file of content stayed unnoticed, and `status` said healthy. When a second node's disk was
replaced, the refill read them, and the first node set all its data aside. Two of three voters were then gone from every group, the catalog
included, although the third node was whole and the first had lost 300 kB of 30 MB.

Two things were wrong. Nothing read cold data, and damage to the store was paid for with the log, which is what a vote rests on.

| Option | Verdict |
| --- | --- |
| Scrub, and set everything aside as before | Shortens the window and keeps the catastrophe. A flipped bit would refill the whole node. Not built. |
| Replace the damaged replicas under new incarnations | Needs a majority without them, which is what the case lacks. Not built. |
| Fetch single records from peers | Fine for content. A bad block of a table hides which keys and tombstones it had, and still fails every compaction. Not built. |
| Parity beside each file | Needs no peer, but costs work on every flush and compaction, and mends no missing file. Not built. |
| **Give up the state, keep the log** | Built. The log is whole, so the member may vote. The state is a function of the log, and any member has it. |

The first draft of the design barred a member without state from standing for election. That deadlocks when its log is the longest and the third node is
lost: it votes for nobody. So it may win, replicates its log, and hands over to the member that it fetches from.
`DamageTest.commitsThatOnlyADamagedReplicasLogHoldsSurvive` is that history.

RocksDB 11 cannot drop one table, and a compaction reads blocks even under a range tombstone. So a bad table means copying what is whole to a new
store. Bad content needs no copy, since compactions do not read values that are dead; content is most of the bytes.

A pass over files in the page cache, three times, as processor time of the scrubbing thread:

| Store | Method | Time |
| --- | --- | --- |
| 315 MiB of tables, values of 100 bytes | `SstFileReader.verifyChecksum` | 66; 49; 54 ms |
| 257 MiB of content, values of 7.5 kB | A cursor | 280; 282; 291 ms |

Checking content file by file would be faster, but would find the same dead, damaged value after every repair. The scrub's effect on a loaded cluster
has not been measured; it is bounded by resting 49 times as long as it works. Its disk reads are kept out of `DiskActivity`, or the lanes would hand
every row to a worker for good.

We expected `RocksDB.listColumnFamilies` to check the manifest. It reported nothing for a flipped bit, so `StoreFiles` checks the records itself.

## Full disks

**Problem.** On three disks of 300 MiB, one runaway branch ended all three nodes together, with `status` healthy to the last. The log alone could take
256 MiB of such a disk, and reclaiming 3 MiB rewrote 291 MiB of level 0, because the check counted only the range.

- A threshold in percent was rejected: it refuses a small cluster on a large, crowded disk. The reserve follows the store's size instead.
- Refusing by the leader's own disk misses small followers, and lets one full disk stop shards that have a sound majority. So nodes with under 2 GiB to
  spare tell their peers four times a second, and leaders count what they let through in between. With ample disks a commit pays one `isEmpty()`.
- Rounds of the log, write buffers and files are scaled to small disks. The log of the 300 MiB disk now takes 34 to 48 MB.
- Deleting a branch frees nothing for a whole retention, by default a day in which the cluster would take no data. Shortening that by itself would break P6,
  so it takes an admin's `branch purge`, which only backdates the deletion.

**What failed.** The first guard on compactions was RocksDB's own, `SstFileManager`, which refuses a compaction whose *input* exceeds a limit. Content came back
13 s after the branch was deleted, with a retention of 10 s. Props never did: the branch's range tombstone drew about 190 MB of dead tables into one
compaction, which would have written nothing, and which was refused again every two seconds. `CompactionGuard` therefore watches the free space
and aborts compactions that do take it. Only level 0 is still judged beforehand.

Reclaiming a small range still rewrites level 0 when there is room, which RocksDB would do anyway. With 40 MiB free the same case now writes nothing
and waits.

With four clients filling the three disks as fast as they could, commits were refused at 70 to 77% and the disks peaked at 77% with content and 80% with
props; two other runs with props peaked at 87 and 88%. All nodes were then killed and started. Deleting the branch brought the disks down to 12 or 13% in 15 s and 14 s.
