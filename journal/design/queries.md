# Queries

## The problem

The graph could not be asked a question. Finding a reach by its code meant fetching a column of the whole branch, and so did every filter, sum and ranking. `traverse` could not filter or go both ways.
The peers' users know Cypher, so the language was given. The decisions here are about how an engine fits a store whose promises were made for plain reads.

This first engine aims at right answers and at seams. By itself it is no faster than the calls that it replaces: see the figures at the end. [Tables](tables.md) came later.

## Where a query runs

| Option | Verdict |
| --- | --- |
| A service of its own, with a streaming call | It would need its own snapshots, routing, leases and commit outcomes |
| In the client | One engine for each language, and a round trip for each hop |
| An operation of a transaction, with a cursor | Chosen. Snapshots, read sets, rescues, rights and `resolve` come unchanged |

Operators pull batches and keep their place in fields, so no fiber waits between two pages. The deadline is that of each request, and a client that reads slowly holds only memory.
The client learns from the first page how many edits the query added, and the entity by which to resolve the commit.

A lone query does not know whether it writes until it is parsed, so it begins as a writer and then gives that up. This matters for walks: a writer reads the collector's flags at each hop.

## Writes

| Option | Verdict |
| --- | --- |
| Add edits to the transaction as they are made, and cut them off after an error | The preview of edits would need an undo. `DELETE n, r` and a node that is created and then set five times would reach the commit as written |
| Keep the query's changes apart, and hand over their net effect at the end | Chosen. A query that fails has nothing to undo, and one node is one edit |

So an error of the query can leave the transaction open, which no other error does. It travels in the page, not as the reply's problem. An error of a read still ends the transaction, since the preview may be half built.

Every clause that writes first takes all of its rows. Neo4j analyses where it may skip that. A transaction holds 100,000 edits at most, so the analysis would save little, and it is where such engines go wrong.

The first record of a link's change said only whether the link had been stored. The model test found that too little when a node is deleted and created again with the same link. A change now states two facts: that it deletes the stored one, and that it creates one.

## Reading in batches

A node in a row is only its id. Its records lie in a cache of 4 MiB for each query.

| Option | Verdict |
| --- | --- |
| Nodes carry their props once loaded | A list of a million nodes would grow after it was paid for |
| A miss loads all nodes that were found with it | Needs no planning, but adds to a strong read set what the query never looks at |
| Each expression says which columns it will read, and its operator fetches those for the batch | Chosen. A fetch is only advice, so a forgotten one costs time and no answer |

`Graph` has six methods. An index replaces `candidates`, which may answer with too many since a filter follows. A columnar image is another `Graph`. Work on the shards is a new kind of `Step`.
Until there are indexes, the second search for one prop builds a hash table. Without that, `UNWIND $rows ... MERGE` would scan once for each row.

## Paths

Cypher's `*` lists paths, and a river with 60 braids has 2^60. `Duplicates` looks ahead to the next grouping, and if that ignores repeats the planner uses a breadth-first walk. Three cases needed care:

- **Both ways.** A walk comes back to its start over the link that it left by, which a path may not do. The start is in the answer only if it lies on a cycle. That search runs only after the walk has met a link outside its tree, so never in a river without braids.
- **A lower bound above 1.** A node's shortest path may be too short while a longer one exists. Those paths are listed.
- **Links shared with the rest of the pattern.** Links that are bound earlier are simply left out of the walk. If a later hop could use the same links, the paths are listed.

Listing goes depth first, a batch at a time. Checking each new link against its whole path would cost the depth, 5,000 in the test river, for each of a million paths. A set of the hashes of all links met so far spares that check in a tree.

`PathsTest` compares every form with a plain listing of trails, on graphs with cycles, self-loops and parallel links.

## `root`

The TCK, and every tutorial, expects `MATCH (n)` to find nothing in a new graph. Hiding `root` always would make the answer depend on the end at which the planner starts a pattern. So scans leave it out only while it has no links or props.
Showing it to `MATCH (n:Root)` even then failed one scenario, which uses that label for a node of its own.

## What bounds a query

Work is counted in ticks, and memory is drawn before a value is built. What escaped that was always inside a library:

| Where | Seen | Now |
| --- | --- | --- |
| `java.util.regex` | The first guard ticked for each character read. But `^?` 28 times over backtracks for 2.3 s without reading one, and each more doubles it | RE2/J. That in turn loops forever when it folds the case of U+1C80 to U+1C88, found by trying every code point, so such patterns are refused |
| ANTLR's prediction | Counting brackets and tokens was not enough: 2,000 nested `CASE`s took a worker about a minute | The states that it visits are counted too. Refused in 0.8 s |
| `String.toUpperCase` | A million `ß` held a lane for three minutes | [In pieces](../bugs/queries/case-of-a-long-string.md) |
| ANTLR's cache | It is static and never shrinks (by its code; not measured) | One of our own, replaced at 5,000 states |

Parsing, checking and planning run on a worker, which costs each query two hand-overs. Each lane now keeps the plans of short texts.

## Conformance

The first run of the TCK passed 2,738 scenarios, and 2,739 with the rule for `root`. The 52 that need procedures are the only ones that fit the data model, need no dates, and fail.
The TCK's graphs are tiny, and it missed the one [wrong answer](../bugs/queries/empty-batch.md) that a million reaches showed at once.

## Figures

Medians in ms through the Python client, on a fork that had changed 1% of its entities, at strong isolation. Three nodes with heaps of 1.5 GiB shared four cores with the client, on a machine with a load of 13 to 60 on 32 cores,
so a factor of two means little. The slowest were run once. Each answer was compared with an independent computation.

| | Air routes | Texas, 67,313 reaches | A million reaches |
| --- | --- | --- | --- |
| Look-up by a prop | 279 | 278 | 4,000 |
| Filter, top ten | 112 | 409 | 5,800 |
| Group | 81 | 293 | 3,900 |
| Sum of all upstream | | 94 | 37,600 |
| Sum of 1,000 upstream | | 13 | 13 |
| Path to the outlet | | 17 | 690\* |
| Shortest path | 52 | 96 | 54,400\* |
| Two hops | 21 | 3.1 | 2.0 |

\* Later, at a load of about 180, and with the path to the outlet returned as its length. In that run the upstream sum took 50 s, the same walk without props 19 s, and `traverse` at a fixed stamp 10 s.

Scans pass every link's record, and bring every entity to the gateway. A shortest path searches from one end only.
So at a million reaches a walk of the whole river needs more than the default timeout. [Indexes](indexes.md) and [tables](tables.md) have since changed these figures.
