# The night from Python

## The problem

200 routing scenarios on a river of 67,313 reaches spent 79% of their CPU in the nodes and 15% in the model, mostly to send the same
network to each scenario. Finding the one dam in that network cost a scan of all of it.

## Keeping what a fork inherits

The client keeps the frame of the parent at the fork's stamp, and a node sends only what the fork's own layer changes in it.

| Option | Why not, or why |
| --- | --- |
| Keep any snapshot's frame, and patch it with `Compare/Diff`, with no change to the nodes | A strong transaction would not have read the rows, so nothing would conflict and the collector would not hold them. A scenario's simulated flows would all travel as differences. |
| Send changed cells, not rows | A header hides none of the inherited prop records, and a prop's tombstone uncovers the header's value. The client would need the rules of layers. |
| Send changed rows, found in the own layer inside the transaction (kept) | The own layer is all that can conflict, and holds all the collector's flags. So the read set and the holds are those of a full read. |

Links are patched one by one, since a scenario that hangs a dam from `root` would otherwise fetch all of `root`'s links again.
If the own layer has a flag of the collector, the node answers with the whole frame, whose read already knows how to rescue.

The first design keyed the kept frame by the fork's stamp. But only `fork_many` gives forks one stamp: forks made one by one all differ, even
on an idle parent. Between two stamps of the parent, which cannot change and hold nothing, `Compare/Diff` is the right tool after all. It uses the journal,
so an idle parent costs one small call for each shard.

A kept frame from before the node's start is not trusted, as with Java's lists of links. The lanes' own `startedAt` would not do: it is set at a lane's
first transaction, so each lane that a client met for the first time would have cost it a full read.

The price is a fork that has changed every row that is asked for. Its rows are then read one by one, not scanned: see the last table.

## The first read

A profile of six first reads had 1,778 samples: 752 in the shards' scans, and 525 in turning records into `Entity` and `Link` objects and those into columns.
Writing columns straight from the records' bytes brought the 525 down to 204. The scans ran one page after another, so what a fork inherits is now read in
six stripes of hashes at a time. The two changes were measured together: warm first reads went from 0.62 to 0.73 s to 0.48 to 0.55 s, in one run each.
Entities and links still scan the same records once each.

## Rare types

| Option | Why not, or why |
| --- | --- |
| A stored index of types | Each create would write one more record, on another shard or in another range. Old folders would need a migration, and sync, merge and pruning would need to know it. |
| Lists in memory of all types, from a layer's birth | Every commit would pay, and thousands of forks would hold memory for questions that nobody asks. |
| A list in memory for each type that is asked for (kept) | The first search costs a scan on the shard. A replica without lists pays one test for each log entry. |

A list has every position where the layer has ever stored a header of the type. Being a superset at every stamp, it needs no versions and no removals,
and serves reads of the past. It only narrows a scan: the gateway reads the entities that turn up again, through all layers, and checks their type.
The check of a strong read uses the same list, so a new dam conflicts and other writes need not.

A sample of 256 records decides whether a type is rare. Without it, every frame of a common type would start a scan for a list that overflows.

## Routing

Python now routes as Java does, with one difference. Java refuses new transactions while a node's queue stands, because its callers may send without limit.
Python's are threads that block, and `commit_async`, which already waits for room. So a long queue only makes that room smaller.

## Stopping a node

A node waited 5 s for open transactions, which is less than a model takes between its read and its commit. It now waits 60 s for those that were open at the signal.
Later ones still get 5 s, or a client that knows only this node would keep it up for the whole minute. It also stops waiting once it has lost the catalog,
so that stopping a whole cluster does not wait for a forgotten notebook. With a transaction left open, `down` took 7 s on three nodes.
A single node never loses its catalog, so there `down` took 31 s, ending it at its own limit of 30 s.

## Measured

`clients/python/time-river`, old and new in turn, three times each. The client and three nodes shared 6 cores, at a load average of 31 to 47 on 32.
Each figure is a run's median of seven rounds, in seconds. The new build also had half an hour of other work on the commit path and the store.

| | Old | New | Nodes' CPU, old | New | Target |
| --- | --- | --- | --- | --- | --- |
| First read | 0.87, 0.89, 1.00 | 0.55, 0.68, 0.73 | 0.83 to 0.95 | 0.63 to 0.94 | 0.6 |
| A further fork | 0.86, 0.68, 0.94 | 0.12, 0.13, 0.11 | 0.70 to 0.95 | 0.05 to 0.09 | 0.15 |
| A fork that changed every reach | 1.21, 1.12, 1.34 | 1.10, 1.20, 1.33 | 1.3 to 1.6 | 1.1 to 1.5 | |
| One timestep | 1.16, 0.94, 1.18 | 1.22, 1.37, 1.48 | 1.7 to 2.1 | 2.0 to 2.4 | 0.3 |
| 10,000 commits | 1.55, 1.36, 1.72 | 1.51, 1.70, 1.68 | 0.9 to 1.2 | 1.0 to 1.1 | 2 |
| One dam | 1.03, 0.99, 1.27 | 0.05, 0.05, 0.06 | 1.1 to 1.4 | 0.05 to 0.07 | |

The timestep misses its target by far, and nothing here worked on it. Why it was slower in all three new runs is not known; the load was higher in each.
Of 2,047 samples in a profile of it, 755 were the look at what each entity inherits (342 on the gateway's lane, 413 in seeks on the parent's shards), 246 applying it,
150 the leader's checks and 146 planning. The rows came in the file's order, so each commit's entities lie scattered over the parent.
