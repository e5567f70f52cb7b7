# The sweep on many nodes

## The problem

On 96 nodes with `main` on 393 shards, sweeping 38,000 entities took 42 s: 8 to survey, 16 to condemn, 5 to fence and 14 to delete. The night on 600 nodes has six times as many.

- The coordinator surveyed and flagged alone, in rounds of a few thousand entities.
- Every read of 1,000 ids, every commit of 1,000 flags and its barrier went to nearly all shards.
- A deletion of 1,000 records prepared on one shard for each entity and each target.
- A round was deferred whole if one node missed the fence's second poll, or one transaction lasted 1.5 s.

## Narrow commits, or large ones

I first meant to keep every commit to few shards. That works for flags, which are independent. But a link's two ends must go in one commit, and so must a component, and they lie on random shards.
Small deletions therefore cost about three prepares for an entity, however they are grouped. Only a commit with many more entities than shards costs less. So a deletion now has 128 records for each shard, up to 100,000.
It locks only garbage, its links and its targets' flags, as before.

## Sharing the work

| Option | Verdict |
| --- | --- |
| Each node runs a whole sweep of its own seeds | One node would lift a hub's flag while another's deletion needs it |
| Divide the seeds by hash | A component of eight is surveyed by eight nodes, a hop at a time |
| Group the seeds by the mark's links, and share each step of one sweep | Chosen |

The mark lists its suspects with their targets, and the coordinator groups them by union-find. A survey then reads a whole component at once. The grouping is only a hint: if two surveys find one component, the coordinator drops the second.
The helpers keep nothing between requests, so a failed request simply goes to another node. A round takes three barriers, whatever its size.

At full width, seven nodes on four cores refused 7,897 requests, and the edit p99 reached 5.8 s in the sweep's periods of 5 s. The old code had 935 and 1.9 s. So a cluster that takes commits now has one request under way for every eight nodes.
Then none was refused, that p99 was at most 0.5 s, and the pass for 36,000 entities took 13 s, against 16 at full width and 19 before. Each is one run on a busy machine.

## Why it is as safe as before

`Deletion` judges and commits by the same rules, and trusts only its own reads. What changed around it:

| Change | Argument |
| --- | --- |
| An entity is flagged without reading its header again | The commit fails if the header has changed since the survey, which saw it. So a flag still cannot overwrite the record of a sweep |
| Targets' flags are read at the survey's snapshot | Rounds no longer overlap. If another sweep lifts one, the deletion spares its sources |
| The fence's notice is sent again | It names the same stamp, and counts only from a poll that all nodes answered. That equals a notice that was slow |
| Much garbage waits up to 8 s for transactions | Only the wait is longer |
| A read that is out of room begins no further entity | Those count as too large, and so are spared |

## Measured

Three nodes on four busy cores, chains of eight entities without other links, and one client with strong transactions. Each cell has two passes of one cluster, the first of them cold. The time is all that the nodes used, less the compiler.

| Entities, shards | Core-seconds before | After | Seconds before | After | The client's p99 before, ms | After |
| --- | --- | --- | --- | --- | --- | --- |
| 40,000 on 32 | 13.6; 8.7 | 12.5; 10.9 | 7.1; 3.8 | 5.5; 4.2 | 324; 161 | 480; 375 |
| 40,000 on 4,096 | 125; 118 | 36; 47 | 40; 35 | 12; 14 | 1,124; 2,229 | 695; 601 |
| 160,000 on 32 | | 37; 31 | | 16; 11 | | 105; 81 |
| 160,000 on 4,096 | | 134; 114 | | 45; 37 | | 745; 521 |

The first two rows were run at full width. An entity on 4,096 shards costs 3.7 times what it does on 32, where it cost 9 to 14 times; the aim was twice. Three nodes take only 12 entities for each shard in a round. On 4,096 shards the profile is mostly the consensus of shards that are awake, and their memory: the sweep's own reads are a few percent.

## Full size, by arithmetic

With 1% garbage there are 40 million entities, at about 270 µs each: three core-hours. A coordinator with 2 GB takes a million in a round. At a guessed 10 s a round that is seven minutes, and two more to pass the seeds that went with earlier components.
With the [mark](mark-on-many-nodes.md) a pass takes about 13 minutes. 36 crashes of workers add 15, so the aim of 20 is missed. And while any node is down, the fence [defers everything](../bugs/collection/dead-node-delays-garbage.md).

## Not done

- Components of over 20,000 records are still swept by the coordinator alone, with a judge of their own.
- A sweep remembers deferred garbage in sets of hashes, at about 70 bytes an entity, outside the heap's budget.
- A barrier still calls each node twice. To close a stamp in one call, the caller must guess one above every shard's last commit, and on a busy branch some shard has always passed the caller's clock.
  A wide call now bundles any two requests for one node, where it took four.
