# A busy follower would have halted when its row cache ran out of owner numbers

**Found by** reading. No run was long enough to show it: the estimate is twelve days of the night's load.

**Cause.** A key in the row cache has 29 bits for its owner, which is one replica's part of one layer. A follower drops a layer's rows by giving up its number, and takes a new one at the next read.
After 2^29 numbers an invariant failed, which halts the node.

**Fix.** Numbers have 64 bits, and keys hold the low 29, so those go round in a ring. An owner expires after a quarter of a turn and takes a new number.
While one quarter is given out, the entries that are left in the next are removed, a stripe at a time. Without that, a new owner would read a former one's rows in a cache that never fills.

| Option | Why not |
| --- | --- |
| Wider keys | Every entry and look-up would pay |
| A list of free numbers | Each reuse needs a pass over the cache, and a dropped owner's load may still be on a worker |
| Skip the numbers whose owners are still reachable | Right answers would depend on the garbage collector's timing |

**Cost.** One comparison when a layer is looked up. On such a follower each layer's rows are loaded again every three days, and a lane passes over one stripe about once an hour. Neither was timed.

**Test.** `RowCacheTest.forksKeepTheirOwnRowsWhenTheOwnersNumbersComeRoundAgain` uses up all the numbers. With the removal left out, it finds another fork's entity.
