# Import and export in parts

**Problem.** Every byte of an import or export passed through one process. At the measured 22 and 90 MB/s, 30 TB
take 16 days and 93 hours. The export could not end at all, since a transaction lasts 24 hours and
nothing recorded its progress. The import needed 65 TB of local scratch space for its plan.

## Export

A scan can now ask for one of N ranges of hashes. A part cuts its range into 64 pieces, each with its own transaction,
two files and a mark. A cursor with offsets into two growing files would make fewer files, but pieces also give the
threads their work, and the later import its units.

- **The user makes the tag.** Parts could make one themselves, but parts with local folders cannot tell when the last one has ended and it may go.
- **The folder of marks is named after the branch, the stamp and N.** A manifest file would be overwritten when
  local folders are copied together, and so hide a mix of two exports. Two names stay two.

## Import

| Question | Options | Choice |
| --- | --- | --- |
| What is a part? | A range of hashes would keep the whole planner, but each of 600 parts would read all 30 TB. A shuffle between the parts needs scratch space of the graph's size again | A share of the files, with no plan. What needs two rows side by side is refused |
| Where do parts meet? | A shared folder must be writable, and can outlive a restore of the cluster. Tags each cost a change to the catalog and a barrier on every shard, and there would be 190,000 | Entities in a fork of the empty branch |
| What holds off the collector? | A whole import keeps a transaction open, which dies with its process. Links from `root` would all land on one shard | Create every entity as kept, and release afterwards. That costs one more reading, and a write for each entity that is not to stay kept |
| How are columns typed? | Taking only exports would be simplest, and useless for a first load. Pooling the surveys needs a stored form for all that a survey knows | Each file is typed alone, and all must agree before any writes. The user can state the type |
| How is a repeated row found? | Reading before each write doubles the work, and still races | A refused `create` is compared with what is stored. For links, the counts must match at the end |
| Who attaches? | Each part could attach the entities without incoming links, but would miss cycles, and so give another digest | Nobody. The user chooses `--keep-all` or `--no-attach` |

Three first thoughts were wrong, as arithmetic showed:

- Dealing the files out in turn. An export's files are in the order of the shards, so 600 parts with four files each would all write to a sixteenth of the shards at any time. Each part gets a run of files.
- Letting the first part count the branch. That is 28 billion records through one process's digest, with no resuming. Each part counts one range.
- Ignoring a column that has only `NA` in one file. Beside words in another file, a whole import keeps `NA` as text. So files compare what they do with gaps, too.

## Measurements

64,000 entities of 7.5 KB (0.48 GB), all kept, and 192,000 random links. Three fresh nodes and the commands shared four cores of an overloaded machine.
Two parts had heaps of 512 MiB. These are three runs of each, in turn, and the digests of both imports were equal in each.

| Job | Seconds | Core-seconds in the commands | In the nodes |
| --- | --- | --- | --- |
| Whole import | 32.6, 36.2, 33.2 | 41, 45, 39 | 66, 72, 73 |
| Import of its export, in 2 parts | 40.6, 37.4, 28.4 | 66, 59, 46 | 85, 83, 61 |
| Whole export | 9.6, 9.0, 7.6 | 13, 12, 11 | 12, 11, 9 |
| Export in 2 parts | 8.7, 9.9, 10.3 | 22, 25, 30 | 8, 10, 9 |

So on the same cores parts gain nothing, and cost more processor time. In runs this short much of it is probably compiling, which each process does anew.
Two later changes are not timed: the count in ranges, and skipping the last reading of a file whose entities are all kept.
**Parts on many machines have not been timed.** [Twelve nodes against three](../measurements/bulk-jobs.md#twelve-nodes-against-three) have.

Kills were tried with 200,000 entities and 400,000 links, on three nodes with a retention of 10 s. An import of CSV in 3 parts had 14 kills, its export in 3 parts had 3,
and the import of that in 4 parts had 18. Each job also lost a node. In both imports all parts then stayed dead for 25 s, before any link was
written, and two passes collected nothing. Both ended with the digest of a whole import. So did both in a second round, with the count in ranges, and 40 and 18 kills.

## 30 TB on 600 nodes, by arithmetic

This takes the medians above, cold starts included, and 600 parts. Each part and each node has four cores.

| | Import | Export |
| --- | --- | --- |
| Core-seconds a GB, in parts and nodes | 123 and 173 | 52 and 19 |
| A part's 50 GB | 26 minutes | 11 minutes |
| A node's share | 36 minutes | 4 minutes |
| If the two never overlap | 62 minutes | 15 minutes |
| Disks at 125 MB/s | 20 minutes for a node's 150 GB, and 40 with its log. 9 for each reading of a part's 67 GB of JSON | 9 minutes |
| Lost by a kill | 4 files of 1 GB | 8 pieces of 1 GB |

An import reads a file three times in a row to check it, once to write it, and once to release. If the first three cost one reading of the disk,
it takes one to two hours. One file server is the limit before that: at 10 GB/s, three readings of 40 TB take 3.3 hours.

Two costs are open at that size. A window of 32 MiB holds about 130,000 links. From an export, whose files have narrow ranges of sources, a commit of 2,000 then touches about 65 of 4,096 shards.
From a file in random order it touches about 1,000, and such commits are dear. A larger window, or a sort of each file on disk, would narrow them.
And every part lists all 76,800 files when it starts.
