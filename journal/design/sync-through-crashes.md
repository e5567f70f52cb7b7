# A sync that goes on through crashes

## The problem

The whole test syncs 50 million records on 2,600 forks in 100 s, while one of the partner's 12 nodes is killed every 2 s. [A tenth of it](../measurements/whole-test-tenth.md#6-the-sync) made 14,000 records a second during the crashes,
and the run on 1,000 nodes 4.2 million in 112 s. The records hide the real size: every eighth is 7.5 KB of content. So the sync is **47 GB, 25 once compressed, in 13,000 chunks**, and bytes cost more than records.

## Where the time went

2.5 million such records of 130 forks went from three nodes to twelve, all on ten cores and one disk of a busy machine. Each cell is one run: the first sync of a new partner, and then the second.
The floor for the store's tables is 13 µs for a small record, and each byte must cross the network three times and be written six.

| For a record | Partner, µs | Source, µs | Bytes sent | Bytes written | Seconds |
| --- | --- | --- | --- | --- | --- |
| Floor | About 15 | About 4 | 1,470 | 2,940 | |
| aba16bac | 190; 75 | 62; 29 | 7,511; 4,239 | 10,290; 4,990 | 75; 30 |
| Queues by node, straight to the leader, no read-back, no second copies | 77; 43 | 36; 16 | 3,206; 3,220 | 6,222; 4,989 | 31; 18 |
| And a compressed log | 72; 39 | 34; 17 | 2,239; 2,218 | 4,382; 3,444 | 29; 16 |
| And the store's packs of content | 69; 35 | 32; 15 | 2,188; 2,148 | 4,430; 3,465 | 29; 15 |
| And content that is compressed once | 66; 32 | 32; 15 | 2,292; 2,225 | 4,362; 3,314 | 28; 21 |

The second runs of aba16bac, the compressed log and the last row were profiled, which slows them. The first four changes were not timed apart, but the bytes show two of them.
A warm partner sent 1,020 bytes less, which is the hop from gateway to leader. **A cold one did everything twice**: a leader that took over a second for a megabyte was sent it again, logged it again, and so became slower still.

| The warm partner's threads, µs a record | aba16bac | Now |
| --- | --- | --- |
| Lanes: sockets, the log, applying | 33 | 12 |
| The store's writers and mergers | 15 | 5 |
| Compilers | 9 | 6 |
| The log's syncs | 7 | 2 |
| Workers: unpacking, checking, hashing, packing | 5 | 5, by the profile |
| The JVM's collector | 4 | 1 |

## What was built

**A queue for each node of the partner.** One window served all chunks, and a chunk for a shard without a majority kept its place for 15 s. So a quarter of the shards soon held all places.
And no run's second chunk left before every run's first had arrived. Now the sender first asks where the runs will lie, and new mirrors get their layers in that call, 500 to an update and dealt evenly.
Each node has its share of the calls, at most eight a lane, and goes from first chunks to the rest by itself. Only runs that may have to be spread wait for all. An outage halves a window, where it used to close it.

**Chunks go to the leader.** Each reply names who leads, and the next call tries that node first. It saves a hop, and a chunk depends on one node less.

**No read-back.** The partner wrote a chunk, read it again and hashed that. It now hashes the chunk itself, with the published values that it replaces, and writes only what has passed. A new mirror reads nothing.
The owners' hashes still go in a later log entry than their links. What is lost is a check of the store's write buffer, moments after the write; `check` and `--verify` read what is really kept.

**A compressed log.** The gateway packs each content as the stores keep it, and the other records as one Zstandard frame. Compressing the whole page came first, and left each replica to unpack and pack every content again.

**Fewer events for a chunk.** Its shard's mark and its receipt share one update of the catalog. A rewrite waits 5.6 s and more for a leader that is alive.

**No snapshots after short absences**, which was [a bug](../bugs/replication/rolling-crashes-need-snapshots.md), as were [chunks through the command](../bugs/sync/late-partner-diverts-chunks.md).

| Option that was not built | Why |
| --- | --- |
| The partner refuses a chunk whose shard has no leader, and the sender tries another | Each try wastes a cut and 2 MB, and a shard that is only catching up looks well |
| Runs go to whichever copyset is fastest | It would help where one machine is slow, but leave the disks uneven. Crashes strike all alike |
| Answer before the receipt is in the catalog | A crash would lose receipts, and the sync would need a new plan of all 2,600 runs to notice |
| Admit a chunk by the node's own copy of the catalog | It saves one round trip of three, but a node that is cut off would write for a revoked token |
| Tables built once and adopted by each replica | The right end for large first mirrors. Here a run is 9 MB, and sorting and merging rows are under a tenth of the cost |

## Through crashes

`scripts/time-night-sync DIR 0-7 8-31 2 --batch --forks 330 --partner-nodes 12 --heap 2400m`, in turn on a quiet AMD EPYC machine with one disk. That is 6.4 million records, with a kill every 2 s until the sync ends.

| | aba16bac | 64ac2d6c, before content was compressed once |
| --- | --- | --- |
| Seconds | 86; 67; 63 | 48; 37; 44 |
| Thousands of records a second | 74; 95; 102 | 133; 170; 145 |
| Snapshots | 7; 4; 3 | 0; 0; 0 |

Across machines, the tenth of the whole test then took **40 s where it had taken 139**, but on partner machines of four cores where those had had two. That is one run, also before content was compressed once.
It made 170,000 records a second in its middle, after 5 s to get going. The partner used 25 of its 48 cores and lost 5 to its hosts. Its disks were under 12% busy, a restart took 4 to 6 s, and no snapshot or rehearsal ran.
Since then a node's window starts at a quarter of its limit and stays above that, where it could fall to two calls. That has not been timed.

## The night's own forks

Their records are small, so the store's rows and the compilers count, and the bytes do not. 4.3 million records of 300 forks, with three nodes on each side and ten cores, cost the source 12.1 µs each and the partner 18.5 when cold, and 5.8 and 11.4 when warm.

| Warm, share of that side | |
| --- | --- |
| Partner: sorting, writing and merging tables, on three replicas | 35% |
| Partner: applying the log | 11% |
| Partner: unpacking, checking, hashing and packing | 10% |
| Partner: look-ups in the parent | 4% |
| Source: reading the store, over half of it in seeks | 34% |
| Source: comparing and cutting | 13% |
| Source: encoding and compressing | 9% |

The compilers take a third of a cold partner. **None of the changes above gains here, and the aim of 2.5 times is missed.** `scripts/time-night-sync DIR 0-11 0-11 0 0 --edits 4000000` synced 5.8 million records, in turn on the quiet machine:

| Thousands of records a second | adb76b52 | 668b7468 |
| --- | --- | --- |
| Cold | 354; 348; 382 | 386; 346; 355 |
| Warm | 492; 495; 484 | 488; 515; 494 |
| Warm, µs a record of source and partner | 8.6, 13.6; 8.7, 13.1; 9.1, 13.5 | 7.5, 14.3; 7.9, 12.4; 7.8, 13.2 |

About eleven of the twelve cores work. The read-back that went was small, and compressing small records probably costs what it saves. Each node's runs are also sliced by themselves, which made 960 chunks of 740.
2.5 times means 9 µs for both sides together. That needs tables which are built once and adopted, a cutter without an object for each record, and code that is compiled before the sync.

## What still stands in the way

**500,000 records a second through crashes has not been shown.** The run on 1,000 nodes made 462,000, while [only a third of the partner's nodes led](../bugs/sync/a-third-of-the-partner-leads.md). In its first 25 s a call took 5 s, half of it at the partner, and both sides were cold.

- **A restart costs about 12 core-seconds.** On ten cores, the 36 crashes raised the partner's cost from 190 core-seconds to 620. In a restarted node's first 20 s the compilers took 37%, and its start 14%. No JVM lives over 24 s in this test, so the cold figure counts.
  50 million records at 66 µs and 36 restarts are 3,700 core-seconds, or three cores a node. The tenth across machines cost 200 µs a record with its restarts, so there even eight may be too few.
- **A node must be back within 8 s.** The three nodes of a copyset are killed 8 s apart, and on 12 nodes the catalog's three members are one such set. While two are down no receipt is booked, and every queue waits. Across machines a restart took 4 to 10 s.
- **A chunk has a fixed cost of 24 ms on a cold partner, and 12 on the source.** That is from 13,217 chunks of 45 records on 2,600 forks, before marks and receipts shared an update. It is a tenth of the whole, and flat: packets, syncs and wake-ups, and 28% for the compilers.
  The fixed cost of a branch is small beside it. Planning and placing all took 4 s, and publishing 3.
- **One machine cannot show the rate.** Twelve nodes share its disk. Both builds of the table above wrote about 500 MB a second, by their bytes for a record. In a warm sync on ten cores the disk was 70% busy at 470 MB a second, while four or five cores worked.
  The full size needs 1.7 GB a second, or 140 MB on each of twelve disks. The log and the store each write every byte once, so only files that bypass the log would halve that.

## Wrong guesses

- I expected the catalog's 2,600 changes and the publishing to matter. The chunks' bytes and the restarts do.
- I expected the compressed log to save a quarter. It saved a third of the bytes and a tenth of the time.
- The long wait for a busy leader first served merges too. It begins by asking who leads, and a rebase so waited 2 s behind a question about a stuck shard, which `StuckJobsTest` found. Only chunks wait so now.
- A rewrite first claimed room on the disks by its compressed size. `MergeRoomTest` then saw a merge take the room that is left to commits, so it claims its plain size again.
- A window that halved relative to the calls under way still closed, since the first calls of a burst enter among few. It halves relative to its own width at the time.
