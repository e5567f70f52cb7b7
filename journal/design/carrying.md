# Bulk jobs: the nodes carry the chunks

## The problem

Every chunk of a sync, backup or restore passed through one command, 16 at a time. For 30 TB that meant 3 to 9 days on any number of nodes.
A new mirror or restore filled one copyset: of nine nodes, three got 955 MB each and six got nothing. A backup that failed began again.

## What was built

**One call moves one chunk.** `SendChunks` cuts a chunk and delivers it to a partner or a repository, and `FetchChunks` reads one from a repository and applies it.
The command deals out the ranges, and sees only where each chunk ended. Chunks are cut and applied by the same code as before, so a replay still changes nothing.

**What a node cannot do, the command does.** Any failure outside the cluster comes back as an obstacle, and the command carries that chunk itself. One rule so covers a firewall,
a folder that some nodes lack, and a wrong key, whose real error the command then gets.

**A pass shows that the folder is the same.** With a local folder of one name on each machine, a backup would succeed and lie scattered. The command stores a randomly named object,
and a node writes only beside it. A chunk is named by its range and checksum, since a late copy of a call may cut elsewhere and must not replace what the index lists.

**Only an admin's token makes a node dial or write.** A writer could otherwise probe the nodes' network. Nodes use the command's S3 credentials and never their machine's.

**A new layer is spread while it is empty.** Its first chunk tells its size, since ids are hashed. 24 shards reached four copysets in 2.7 s.
At first the balancer saw the new shards on one copyset and began to move others away, so it now waits for a new mirror's changes.

**A backup resumes.** It notes its plan and finished ranges in the repository every 2 s. The next command first plans an incremental backup on top of it.
The cluster agrees only if it has lost nothing of that stamp, and the result is as fresh as the second command.

**Marks no longer share a row.** Every chunk raised one catalog row, so concurrent chunks conflicted. Each mark is now a row of its own, written without a guard. This was found by reading, and not timed alone.

| Option that was not built | Why |
| --- | --- |
| A job in the catalog, driven by a node | It would outlive the command, but the partner's token or the S3 keys would have to be stored on every node |
| `--part I/N` on many commands | Users would have to run and restart them, and every byte would cross the network once more |
| The partner pulls | It would need a token that reads all of the source |
| Presigned URLs in place of credentials | The name must be fixed before the cut, so two copies of a call could write different chunks to it |
| A fixed number of calls for each node | One large fork, or a small partner, would get all 1,024. The window grows only while calls take under 3 s, or under twice their time among few |

## Three nodes against twelve

`scripts/time-bulk-jobs N 25000` at 039a3b2d, in turn on a quiet AMD EPYC machine. Each node has one core and 25,000 entities of 7.5 KB, which make 0.1 GB of chunks.
The nodes are cold, and the times include the command's start and the spreading. MB of chunks a second, in three runs:

| Job | 3 nodes | 12 nodes | Ratio in each pair | Core-seconds a GB, on 12 |
| --- | --- | --- | --- | --- |
| Backup to a folder | 41; 51; 30 | 116; 110; 103 | 2.8; 2.2; 3.4 | 62 to 67 |
| Restore | 17; 28; 18 | 55; 70; 70 | 3.2; 2.5; 3.9 | 151 to 197 |
| First mirror | 18; 23; 19 | 58; 58; 61 | 3.2; 2.5; 3.2 | 215 to 236, both sides |

In all three mirrors, one copyset's folders ended at 900 MB and the others' at 520. That is not explained. In a smaller mirror on another machine, all twelve had 148 to 171 MB.

## 30 TB on 600 nodes, by arithmetic

30 TB are 7.2 million chunks, and 16 TB once compressed as the benchmark's content is. None of this was run.

| Limit | Backup | Restore | First mirror |
| --- | --- | --- | --- |
| One core a node, at the median rate of the twelve | 48 min | 76 min | 92 min |
| 1,024 calls at once, each as long as among 36 on twelve busy nodes | 1.4 h | 2.2 h | 2.7 h |
| Disks of 125 MB/s, three replicas | | 20 min | 20 min |
| A repository behind 10 Gbit/s | 3.6 h | 3.6 h | |
| The catalog's leader, at 10 and at 1 Gbit/s | | 0.5 h; 4.8 h | 0.5 h; 4.8 h |

So each job should take under four hours if the links have 10 Gbit/s. The catalog is the least certain. A chunk takes two updates, about 500 bytes, and three refreshes, which bring every update from the leader to every node.
Four hours need 1,000 updates a second. If that is too many, book a slice's chunks together.

A backup lists the chunks of its chain before it goes on from it. On S3 that is 7,200 pages, one after the other.

## The sync after a night

1.57 million records of 100 forks, between two clusters of three nodes on four cores of a busy machine. Each figure is the third sync of one run, in µs of processor time a record.

| Version | Source | Partner | The JVM's collector, in each profile |
| --- | --- | --- | --- |
| Before | 7.3 | 20.8 | 18%; 22% |
| Nodes carry; the partner keeps records packed and hashes each once | 8.9; 9.4 | 11.8; 12.7 | 21%; 3% |
| Two large pieces are cut at once, not eight | 8.7 | 13.0 | 13% on the source |

The source now does the command's share, and compiles the client. The aim of 2.5 times on the same cores is missed.

On a quiet machine, 3ee77723 and 107c9afc ran `night.json` in turn, with both clusters on 12 cores, 50,000 entities, 300 forks and 25 edits a commit. That night overloaded both, and left 2.5 to 3.1 million records.
The later commit also has other work on the log and the store. Its first mirror, which now starts a client on each cold node, took a second longer in two pairs.

| | Before | After | Ratio in each pair |
| --- | --- | --- | --- |
| Sync after the night, thousands of records a second | 192; 281; 274 | 310; 294; 326 | 1.6; 1.05; 1.2 |
| First mirror of `main`, seconds | 6.0; 4.5; 4.8 | 5.9; 5.7; 5.6 | |

The shares below are from the profiles on four cores.

| What is left | Share |
| --- | --- |
| Partner: the store takes in, sorts, writes and merges each record and its owner's hash, on three replicas | 35% |
| Partner: the compiler | 12% |
| Partner: log and network | 12% |
| Partner: reading back, and look-ups in the parent | 8% |
| Partner: checking and hashing | 9% |
| Source: an object for each record in `ViewDiff` and `Cutter`, with the collector | 29% |
| Source: look-ups in the parent for content, removals and the sample | 14% |
| Source: the compiler | 16% |
| Source: reading content; encoding and compression | 6%; 7% |

A packed cutter would save about a tenth of the total. Beyond that, chunks would have to go into the store as finished tables, and not through the log.

With 3,000 forks and nine nodes on those cores, a sync of 6,723 chunks went through four kills of nodes, and its comparison of digests through three more. The digests were equal.
A call for a tiny chunk costs about 25 ms in all, spread over the messages of its log entries.
