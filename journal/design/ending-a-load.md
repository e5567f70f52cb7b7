# Who owns the end of a load

Independent tests of 0.6.0 found ten bugs in the last steps of [loads by files](loading-by-files.md). The rules that came of them are in [the manual](../../docs/design/bulk-loads.md).

## The problem

Whole imports and parts each had a driver. Both knew a load by a job's name, which later attempts reuse, and both fell back on commits whenever the load did not commit.
The cluster checked rights at the door, and left the undoing to a client that might be dead or shut out.

## Decisions

| Question | Choice | Not taken |
| --- | --- | --- |
| What names an attempt? | Its stamp, which the answers of 0.6.0 already carry. So a new importer can tell an old node's answer for another attempt from its own | A random name for each run: the next run could not find the load to undo. Marks named by the stamp: parts of two releases would wait for each other for ever |
| Where is the driver? | In `clients/pump`, behind a small `Sender`. The simulation so runs the importer's own code | In `tools/files`, which needs the Java client and real threads |
| What follows an attempt that was lost? | Another, up to five in a run. An import that was sending fails if a user gave the load up, or a quota did | Always failing: a laptop that sleeps for a minute would end the import. Always going on: `--abandon` would not free the branch, and two runs of one command would undo each other in turn |
| Whose rights count? | Those of every sender | Only the last sender's |
| Does a quota undo a load in parts? | Yes. It is the load that is refused, and its hold stops pruning for everyone | Keeping it open for an admin to raise the quota, which would save the rows that were sent |
| How long does a dead import hold? | A minute if it is whole, since no other process can finish it. Parts keep 30 minutes | Ending it when the connection breaks: calls go to any node, and a failover would undo the load |

## What is left

- The simulation drives only a sole sender. The parts' ledger needs the Java client, so its cases run on a real node, at chosen steps.
- The campaign still has no loads. Its `main` has data from the start, and so has every fork.
- A row for `root`, and the links that attach the rest to it, are commits after the load.
- Large merges and loads remain two protocols for one commit of any size. Choosing the stamp at the end would remove the long hold, and most of these rules with it.
