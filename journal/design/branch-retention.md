# A branch's own retention is a second horizon

**Problem.** A bad import on a Friday could not be undone on Monday, and retention was fixed when the cluster was founded.

| Option | Why not |
| --- | --- |
| The cluster's horizon follows the longest retention | 30 days for `main` would keep 30 nights of 3,000 scenarios, deleted ones too |
| A tag every hour | No commit could be found or reverted |
| Shards refuse reads by a horizon for each layer | A look-up on every read, and more in every shard's state |

**Choice.** Such a branch has a row with a horizon of its own. Pruning already took a limit for each layer, for mirrors, and reads already passed a shard's horizon when pinned. So the stamps between the two horizons are read as if pinned, and no shard knows of it.

- Pruning finds its work in the journal near the cluster's horizon, so a step of the branch's takes a scan of its shards. It therefore moves ten times in a retention, not a hundred.
- The log lies in the journal, which has all of a shard's layers together. Those shards keep all of it. That costs `main` nothing, since it has its shards to itself, but a fork keeps its neighbours' journal too.

**P6 through a change.** Horizons only rise, and each rise is guarded by the retention that it was worked out from. A pass that is under way removes only what was past the old retention when it began. So nothing goes that was within retention at the change, and the call need not wait for a pass.
Merges inferred from the retention what a restored branch's original could have pruned. They now use the shortest that the cluster has had.

`RetentionTest` changes both kinds at random beside edits and collection. Every earlier stamp must read and fork as it did, unless it was past retention at some moment.
