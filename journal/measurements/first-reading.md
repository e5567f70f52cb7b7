# A first reading of the architecture page

A model that had not seen the code followed one commit and one failover through the source, with only the [architecture page](../../docs/design/architecture.md).
Every class that the page named exists and does what it says. The page had gaps between them, and some comments only made sense to a reader who knew the answer.
The classes of steps 2, 4 and 5 of the commit, and most of those of the failover, were read. For the others it was their class comments and the calls between them.

## What stopped the reader

| Where | What happened | Now |
| --- | --- | --- |
| Commit, steps 2 and 3 | Nothing in `ClientTransaction` makes a `WritePlan`. `Transaction` and `CommitPlanner` lie between, and the planner turned up only in step 4, under a package that it is not in | Both are named where they run |
| Step 5 | Step 8 released locks that no step had taken | Step 5 takes them |
| Step 6 | The way to the disks was one sentence without a class, for a module of some 70 files | It goes through `RaftLog`, `GroupMember`, `LaneDriver` and `Wal` |
| Step 6 | The diagram suggests that both followers get an entry at once. Only one does | It says so |
| Step 7 | `ShardState` was said to write the store and the row cache. It fills a batch, which `Replica.apply` writes | Corrected |
| Failover, step 2 | `Replica.takeOffice` waits for the old ceiling, which is part of every failover's time | It says so |
| Steps 5 and 6 | Nothing led from the client to `Outcomes`, or from the controller to the repair | `PendingCommit`, `Resolver` and `Repairs` are named |
| `Committer` | Its field `coordinator` was a `PrepareWithdrawals`. `placeAfterAllAcknowledged` spoke of "the other commit" without saying which | Renamed, and explained |
| `ShardLeader.obstacle` | Its comment did not say what it returns | It does |
| `Proposer` | *Beat*, *spreads*, *rest* and "has a successor start above" were not explained, and `may_rest` means quiescence | Two entries in the glossary, and plainer comments |

`Proposer` remains the hardest class on the path. It batches entries, and also keeps ceilings, promises and quiescence, in about twenty fields. Read `append` and `flush` first.

## The shortened manual

The same reader compared the manual before and after it was cut by a quarter, and ran the guides on local clusters, with the Python client installed from its wheel.

- The cut had dropped the conditions of some promises: whose commits a worker's weak reads include, that a failed commit can appear once a revived branch is accepted, and when a leader with a slow disk steps down.
- It had dropped warnings about data: `--replace` also removes props, `--replace-all` removes links that store no table, and a value that is put back after a limited merge does not reach the target.
- The tutorial's `pip install` lacked Zarr and xarray, which its section on arrays imports. That was so before the cut too, and a run in an environment that has them cannot show it.
- Every example of the eleven guides that shows its output gave that output. The other commands did what their pages say, except that a fork does not know its parent's tags, which no page said. S3, the Java snippet and killing a node during the tutorial were not tried.
