# Rules are judged on a merge's result, in turns

## The problem

Two forks each added one canal and a gauge with the code `0815`. Both merged without a conflict, and left a cycle and a duplicate. Plain commits must pay nothing for a cure, and the three-way decision must get no new case.

## Reading a result that is not committed

| Option | Verdict |
| --- | --- |
| Commit, check, and revert | Readers see the broken state |
| Merge into a hidden fork, and query that | Everything works at any size. But each merge and dry run makes a branch and writes twice |
| The merge's own strong transaction | Only a small merge has one. A rule's scan would conflict with every commit of the gauges |
| **A read-only transaction with the outcome laid over it** (`Overlay`) | Built. It takes the map of a small merge and the spool of a large one alike |

The query engine treats an overlay as it does a transaction's edits. So indexes serve outcomes of up to 4 MB, and scans run on the nodes' tables if up to 2,048 entities are edited. Beyond that the gateway scans.

## Two merges at once

Freezing the target would stop its writers, and checking the rules' reads would starve merges. Instead each merge under rules writes one record, which every other reads. A small merge then conflicts and runs again, and a large one finds that it was overtaken.
Plain commits do not touch that record. At first one that landed between the check and the commit could complete a violation, which was [mended later](../bugs/merge/rules-judge-an-earlier-outcome.md).

A small merge reads the record even without rules, or one that began before a rule was made could land unchecked beside one that was checked. A large merge commits in the catalog, and there requires that the rules are still the same.
A strong snapshot may trail on shards that it has not read, so the rules run at a new stamp of all shards.

## What was broken already

A query runs on the result, and only if that gives a row, on the target too. Rows are compared as a multiset. Entities count by id, or nobody could rename a reach whose length is wrong.
`unique` is such a query, over the values that the merge sets. Its rows are the members of each group, so a third gauge with an old code is new, and removing one of three is not.

A cycle is new only if one of its links is. It lies both among what the new links lead to and among what leads to them, so the two walks take turns and the first to end decides. Tarjan's algorithm on the links that were read then names one cycle for each component.
One walk alone is not enough: upstream of an outlet lies a whole basin, and which way a type points is the user's choice. `MATCH (r)-[:flows_to*]->(r)` had timed out on 26,621 reaches.

**Not built: an index made by `unique`.** The user's own `CREATE INDEX` on that prop would then fail as a duplicate.

## Figures

Three nodes on a busy machine. The river is 15 copies of the Texas-Gulf basins, 1,009,695 reaches, of which five main stems are chained into one of 3,860 links. Milliseconds for a merge, in the order of the runs:

| Merge | Rules | ms |
| --- | --- | --- |
| Ten links between random reaches | None | 413, 79, 93, 90, 103, 91 |
| The same | `acyclic`, `unique` | 235, 138, 243, 465, 148, 128 |
| One of them leads a whole basin into the head of the long stem | The same | 1,280, 1,010, 662, 672 |
| One link closes the long stem, and is refused | The same | 932, 535, 596 |
| Ten codes | The same, with an index | 99, 66, 51, 46 |
| Ten codes | The same, without | 2,335, 450, 613, 403 |
| Ten links | Also a query on all reaches | 2,772, 437, 298, 279 |
| 60,000 new reaches with 120,000 links | All three | 42,000 to 49,000; a writer on the target waited at most 240 |

`rule check` of all three took 14 s.

## What stands in the way

A walk takes one round trip for each link of depth, about 0.15 ms here, so the worst case above reaches a second, and a chain of a million would be refused after two minutes. The engine's tables walk in memory, but do not take edited links.
A large merge that sets many values scans the type at the gateway, through the spool.

## How it is checked

In `RulesTest` every merge or pick has a twin without rules. A model judges the twin's result, and the dry run and the merge must name exactly the rules that it breaks anew, beside plain commits that break them, rebases, a restore and faults.
Four merges at once, small and large, each add one link of a ring, and exactly one must be refused. 100 seeds passed.
