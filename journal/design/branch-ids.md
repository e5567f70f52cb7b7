# Branch ids that last

## The problem

A branch's id is a position, so it says which shard the branch starts on. Ids were drawn from all of a shard's range. A fork that grew large
cut that range at a random point, the steward then closed the narrowest surplus shard, and its ids were gone. Each such night lost a share of all that was left.

`BranchIdsTest` splits one fork off each night, on three nodes. In its second 30 nights, four seeds gave up 512 to 698 million ids, of 2,147 million.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Give a dropped shard's range to its neighbour, or found a new shard on it | The only way to lose nothing. It needs a new change of a group, safe against replicas of the dropped shard that still lie on disks. |
| Never close a wide shard | The number of shards grows with the nights. |
| Always draw from the low end | A split for load would shed a narrow shard that takes no forks the next night, so a cluster would never get a shard on each lane. |
| Draw from the low end once there are enough shards | Loses a few hundred ids a split. But it would deal out freed ids again at once, which is otherwise very rare, and some references to a branch are an id and a stamp. |
| **The same, from a mark that moves past each id when it is freed** | Built. |

Now the same 30 nights give up fewer than 60,000 ids, which is the test's limit. Ids are used up in proportion to the forks: the second test allows four for each,
which at 3,000 forks a night is centuries.

The mark is a field of the shard's row, so both halves of a split inherit it. It moves only when a row is removed, so concurrent forks never contend for it.
It is never taken back. After a cluster has grown, its new nodes get shards by splits in the middle of a range, as before.
