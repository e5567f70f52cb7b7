# Kept entities

> Partly replaced. Imports of 0.1.0 are now kept [in each branch that sees them](backup-chains.md#imports-of-release-010).

## The problem

`import` linked `root` to a river's springs and to nothing else. Deleting a headwater, or merging two diversions, left
everything below it unreachable, and a day later it was collected. Nothing warned before, and nothing said afterwards
what had gone.

## Where the mark is stored

Only the last option was built; the others were rejected from the code, not by measurement.

| Option | Verdict |
| --- | --- |
| A link from `root` to each entity | Two records for each, half of them on one shard, and it changes the graph and its digest. |
| A new part of the key | Parts are ordered, and a new one would lie behind the incoming links, so every `get` would need a second span. The chunk format would change. |
| A field of the header | Costs no record, but `keep` would have to read and rewrite the header, and 0.1.0 refuses such a header in a chunk. |
| A prop record with the empty name and no value | Chosen. |

No prop can have the empty name, and a prop record without a value already meant "removed". So the record is invisible
to code that does not know it, and deletes, forks, pruning, owner hashes, sync and backup needed no change. `keep` is a
blind write that checks only that the entity exists. The deletion of garbage already fails if any of an entity's records
has changed, which settles the race. A release is a tombstone, which already makes an entity young. The price is one more
record for each imported entity.

The mark phase treats the record as a link from nowhere. That gave forks the right rule at no cost: one that the parent has
released counts for as long as some live fork inherited it and has not released it too.

## The dry run

The first plan was to run the sweep's survey again without regard to age. Reading it showed that a dry run removes nothing, so
on a component larger than memory every seed walks upstream to the same first slice. Young garbage, such as a whole import with
`--no-attach`, would make that common. The dry run now lists straight from marks. The second mark counts as young only what changes
while it scans, so a link that moves under the scan cannot make a false report.

That would still have been silent in the case that matters most: `main` loses a river while the night's forks reach it, and it goes
when they are deleted. So a third mark takes `main` alone. A mark for each of 3,000 forks would cost too much.

## Imports of 0.1.0

| Option | Verdict |
| --- | --- |
| A step in the changelog | Whoever misses it loses data. |
| No passes until the operator acts | Safe, but disks fill without anyone having chosen that. |
| Keep what the import's links reach | Needs a visited set as large as the graph in one node, and misses what was cut off in the last day. |
| Keep what a branch created up to its last import link | Chosen. An import writes those links last. It is one scan in constant memory, and errs toward keeping. |

## Measured

One node, on a 32-core machine with a load average of 30 from other work, one run each. 0.1.0 imported a binary tree of 2 million
reaches in 69 s, and a chain of 300 whose link from `root` was then removed.

| Step | Time |
| --- | --- |
| The first pass after the upgrade, which kept them all, the chain too, and collected a later scratch entity | 85 s |
| `release --all` | 57 s |
| `gc run --dry-run`, over 3 million links | 5.6 s |

`keep --connected-to` first asked for each entity's incoming links by itself, and found about 2,000 entities a second; 256
threads in place of 16 did not help. With a thousand starts in one traversal it found all 2 million, and had kept 1.4 million, when
the run was stopped at 150 s.
